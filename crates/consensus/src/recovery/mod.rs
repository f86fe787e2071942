//! The recovery that precedes every start of a replica.
//!
//! A node cannot tell an old disk from a current one. Whatever it acknowledged or voted for, some
//! other voter knows, so it asks them all before it takes part again. From the answers it adopts:
//! - a vote that no earlier vote of its own can exceed;
//! - a bound on the log that it may have acknowledged. Until its log reaches the bound, it does
//!   not campaign and supports only candidates that reach it;
//! - the newest snapshot, because the checkpoint of an older one may have been deleted.
//!
//! The bound is stored, and reported in place of a shorter log: a replica that is still catching
//! up never vouches for less than it may have lost. An empty or damaged one vouches for nobody.
//!
//! A bound on an entry that only one disk holds halts the group if that disk is lost. So a running
//! leader reports what it has counted instead of its whole log, and other replicas send their
//! entries with the report. No bound is ever lowered: see `journal/raft-recovery.md`.

mod era;
mod fence;
mod report;
mod reports;

use std::collections::BTreeSet;
use std::io;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, MissedTickBehavior, sleep};

pub(crate) use era::{check_era, get_forced_term};
pub(crate) use fence::AcknowledgementFence;
pub(crate) use report::Report;
use reports::Reports;

use crate::host::HostContext;
use crate::message::{Reply, Request};
use crate::raft::{LogId, Vote, get_term};
use crate::replica::Replica;
use crate::wal::GroupLog;
use crate::{GroupId, NodeId, RecoveryBlocker};

/// The number of heartbeat intervals after which a delayed recovery is reported.
const BLOCKER_DELAY_INTERVALS: u32 = 50;

/// Answers the recovery query of `sender`, whose log ends at `last_log_id`. The report is durable,
/// since a bound on an entry that a power loss then removes from every log could never be reached.
pub(crate) async fn build_report(
    host: &HostContext,
    group_id: GroupId,
    replica: Option<&Replica>,
    sender: NodeId,
    last_log_id: Option<LogId>,
) -> io::Result<Report> {
    // Recovery resets the vote before Raft runs, so a committed vote is one of this process.
    let running = replica.filter(|replica| replica.get_raft().is_ok());
    let progress = running.and_then(|replica| {
        let acknowledged = replica.fence.advance_epoch(sender);
        Some((replica.applied.get_log_id()?, acknowledged))
    });
    let report = host.wal.read_group(group_id, |log| {
        let mut report = Report::from_log(log);
        // An applied entry of the leader's term follows every committed entry of earlier terms.
        if let Some((applied, acknowledged)) = progress
            && report.vote == Some(Vote::new_committed(get_term(&applied), host.node_id))
        {
            report.leader_bound = acknowledged.max(Some(applied));
        } else if let Some(last_log_id) = last_log_id {
            report.attach_suffix(log, last_log_id);
        }
        report
    });
    host.wal.flush().await?;
    Ok(report)
}

/// Queries peers until the recovery of `replica` is complete, and stores its result.
pub(crate) async fn recover_group(replica: &Replica) -> io::Result<()> {
    let (host, group_id) = (&replica.host, replica.group_id);
    let own_report = host.wal.read_group(group_id, Report::from_log);
    let last_log_id = own_report.last_log_id;
    let mut reports = Reports::new(host.node_id, own_report);
    let mut queries = FuturesUnordered::new();
    let (mut queried_nodes, mut answered_nodes) = (BTreeSet::new(), BTreeSet::new());
    let mut retry_timer = tokio::time::interval(host.config.heartbeat_interval / 2);
    retry_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let blocked_time = Instant::now() + host.config.heartbeat_interval * BLOCKER_DELAY_INTERVALS;
    while !reports.is_complete(*replica.lost_node.lock()) {
        tokio::select! {
            biased;
            Some((node_id, reply)) = queries.next() => {
                queried_nodes.remove(&node_id);
                if let Reply::Report(report) = reply {
                    answered_nodes.insert(node_id);
                    reports.insert_report(node_id, *report);
                }
            }
            now = retry_timer.tick() => {
                let peers = reports.list_peers(&replica.seed_nodes.lock());
                let is_delayed = now >= blocked_time;
                if is_delayed {
                    let node_ids = peers.iter().copied().filter(|id| !reports.is_vouching(id));
                    let blocker = RecoveryBlocker::MissingVoters(node_ids.collect());
                    publish_blocker(replica, Some(blocker));
                }
                for node_id in peers.into_iter().filter(|id| queried_nodes.insert(*id)) {
                    // Entries are requested once, and not over a link that may be too slow for them.
                    let last_log_id =
                        last_log_id.filter(|_| !is_delayed && !answered_nodes.contains(&node_id));
                    let request = Request::GetReport { last_log_id };
                    let reply = host.router.send_request(node_id, group_id, request);
                    queries.push(async move { (node_id, reply.await) });
                }
            }
        }
    }
    publish_blocker(replica, None);
    let records = host.wal.read_group(group_id, |log| reports.build_records(log));
    host.wal.write_records(group_id, records, None);
    host.wal.flush().await
}

/// Sets the blocker in the status of `replica`, and logs it if it has changed.
fn publish_blocker(replica: &Replica, blocker: Option<RecoveryBlocker>) {
    replica.status.send_if_modified(|status| {
        let is_modified = status.recovery_blocker != blocker;
        if is_modified && let Some(blocker) = &blocker {
            tracing::error!(group_id = replica.group_id, "{blocker}");
        }
        status.recovery_blocker = blocker;
        is_modified
    });
}

/// Reports why the log of a running replica stays below its bound. It returns once it is reached.
pub(crate) async fn monitor_bound(replica: &Replica) {
    let (host, group_id) = (&replica.host, replica.group_id);
    let delay = host.config.heartbeat_interval * BLOCKER_DELAY_INTERVALS;
    let mut status = replica.status.subscribe();
    loop {
        tokio::select! {
            biased;
            _ = status.wait_for(|status| status.is_recovered) => break,
            () = sleep(delay) => {}
        }
        let Some(bound) = host.wal.read_group(group_id, |log| log.state.bound.clone()) else {
            break;
        };
        let voters: BTreeSet<_> = bound.membership.voter_ids().collect();
        let last_log_ids = join_all(voters.iter().map(async |&node_id| {
            if node_id == host.node_id {
                return Some((host.wal.read_group(group_id, GroupLog::get_last_log_id), node_id));
            }
            let request = Request::GetReport { last_log_id: None };
            match host.router.send_request(node_id, group_id, request).await {
                Reply::Report(report) => Some((report.last_log_id, node_id)),
                _ => None,
            }
        }));
        let last_log_ids: Vec<_> = last_log_ids.await.into_iter().flatten().collect();
        let silent_nodes = &voters - &last_log_ids.iter().map(|(_, node_id)| *node_id).collect();
        let blocker = match last_log_ids.into_iter().max() {
            Some((log_id, _)) if log_id >= Some(bound.log_id) => None,
            Some((log_id, node_id)) if silent_nodes.is_empty() => {
                Some(RecoveryBlocker::UnreachableBound {
                    bound_index: bound.log_id.index,
                    newest_node: node_id,
                    last_log_index: log_id.map_or(0, |log_id| log_id.index),
                })
            }
            _ => Some(RecoveryBlocker::MissingVoters(silent_nodes)),
        };
        publish_blocker(replica, blocker);
    }
    publish_blocker(replica, None);
}
