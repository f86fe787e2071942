//! Finds out why the log of a running replica stays below its bound. It only informs the operator.

use std::collections::BTreeMap;

use super::queries::{BLOCKER_DELAY_INTERVALS, QUERY_TIMEOUT_INTERVALS};
use crate::context::Context;
use crate::entry::LogId;
use crate::message::Request;
use crate::report::Report;
use crate::wal::LogBound;
use crate::{NodeId, RecoveryBlocker};

#[derive(Default)]
pub(crate) struct BoundMonitor {
    tick_count: u32,
    nonce: u64,
    /// The last entry of each voter that has answered the latest query.
    last_log_ids: BTreeMap<NodeId, Option<LogId>>,
    blocker: Option<RecoveryBlocker>,
}

impl BoundMonitor {
    /// Queries the voters periodically, and returns the result of the latest complete query.
    #[allow(clippy::disallowed_methods, reason = "the simulation seeds it")]
    pub fn handle_tick(&mut self, context: &mut Context) -> Option<RecoveryBlocker> {
        let (bound, last_log_id) =
            context.read_log(|log| Some((log.state.bound.clone()?, log.get_last_log_id())))?;
        self.tick_count += 1;
        if self.tick_count == BLOCKER_DELAY_INTERVALS - QUERY_TIMEOUT_INTERVALS {
            self.nonce = rand::random();
            self.last_log_ids.clear();
            for node_id in bound.membership.configuration.list_voters() {
                if node_id == context.node_id {
                    self.last_log_ids.insert(node_id, last_log_id);
                } else {
                    let request = Request::GetReport { nonce: self.nonce, last_log_id: None };
                    context.send_message(node_id, request);
                }
            }
        } else if self.tick_count == BLOCKER_DELAY_INTERVALS {
            (self.tick_count, self.blocker) = (0, self.find_blocker(&bound));
        }
        self.blocker.clone()
    }

    pub fn handle_report(&mut self, sender: NodeId, nonce: u64, report: &Report) {
        if nonce == self.nonce {
            self.last_log_ids.insert(sender, report.last_log_id);
        }
    }

    fn find_blocker(&self, bound: &LogBound) -> Option<RecoveryBlocker> {
        let mut silent_nodes = bound.membership.configuration.list_voters();
        silent_nodes.retain(|node_id| !self.last_log_ids.contains_key(node_id));
        match self.last_log_ids.iter().map(|(node_id, log_id)| (*log_id, *node_id)).max() {
            Some((log_id, _)) if log_id >= Some(bound.log_id) => None,
            Some((log_id, node_id)) if silent_nodes.is_empty() => {
                Some(RecoveryBlocker::UnreachableBound {
                    bound_index: bound.log_id.index,
                    newest_node: node_id,
                    last_log_index: log_id.map_or(0, |log_id| log_id.index),
                })
            }
            _ => Some(RecoveryBlocker::MissingVoters(silent_nodes)),
        }
    }
}
