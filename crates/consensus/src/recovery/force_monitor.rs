//! Decides whether a forced replica abandons its force.
//!
//! A force is provisional while the forced replica is the only voter, since it acknowledges no write
//! until then. If every other replica has a more recent log, no majority was lost. Those replicas
//! never enter the new era, so only the forced one has to leave it.

use std::collections::BTreeSet;

use super::queries::QUERY_TIMEOUT_INTERVALS;
use crate::NodeId;
use crate::context::Context;
use crate::era::get_era;
use crate::message::Request;
use crate::report::Report;
use crate::shared::SharedReplica;
use crate::wal::GroupLog;

#[derive(Default)]
pub(crate) struct ForceMonitor {
    tick_count: u32,
    nonce: Option<u64>,
    /// The other replicas that have not rejected the force in an answer to the latest query.
    remaining_nodes: BTreeSet<NodeId>,
}

/// Returns the group's members if `log` is that of the forced, sole voter `node_id`.
fn list_provisional_members(log: &GroupLog, node_id: NodeId) -> Option<BTreeSet<NodeId>> {
    log.fork_points.first()?;
    let configuration = log.get_upper_bound()?.membership.configuration;
    (configuration.list_voters() == [node_id].into()).then_some(configuration.nodes)
}

impl ForceMonitor {
    /// Queries the other replicas periodically while the force is provisional.
    #[allow(clippy::disallowed_methods, reason = "the simulation seeds it")]
    pub fn handle_tick(&mut self, context: &mut Context, shared: &SharedReplica) {
        let is_due = self.tick_count == 0;
        self.tick_count = (self.tick_count + 1) % QUERY_TIMEOUT_INTERVALS;
        if is_due
            && let Some(members) =
                context.read_log(|log| list_provisional_members(log, context.node_id))
        {
            let nonce = *self.nonce.insert(rand::random());
            self.remaining_nodes = &members | &shared.settings.lock().seed_nodes;
            self.remaining_nodes.remove(&context.node_id);
            for &node_id in &self.remaining_nodes {
                context.send_message(node_id, Request::GetReport { nonce, last_log_id: None });
            }
        }
    }

    /// Returns whether `nonce` is that of the latest query.
    pub fn has_nonce(&self, nonce: u64) -> bool {
        self.nonce == Some(nonce)
    }

    /// Takes an answer to the latest query, and returns whether the force must be abandoned.
    pub fn handle_report(&mut self, context: &Context, sender: NodeId, report: &Report) -> bool {
        let is_rejection = report.is_trusted
            && context.read_log(|log| {
                list_provisional_members(log, context.node_id).is_some()
                    && get_era(report.vote) < get_era(log.state.vote)
                    && report.has_entries_after(&log.fork_points)
            });
        is_rejection && self.remaining_nodes.remove(&sender) && self.remaining_nodes.is_empty()
    }
}
