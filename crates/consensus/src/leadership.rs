//! Publishes a replica's status, and moves leadership to where it should be.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, RaftMetrics, ServerState};
use tokio::time::{sleep, sleep_until, timeout};

use crate::message::{Reply, Request};
use crate::raft::{LogId, Raft, Types, get_term};
use crate::replica::Replica;
use crate::{Error, GroupStatus, Membership, NodeId};

/// The number of entries by which the target of a transfer may lag. Writes pause while it catches up.
const MAX_TRANSFER_LAG: u64 = 16;
/// The number of heartbeat rounds without an answer from a quorum after which a leader is muted.
const ROUNDS_BEFORE_MUTING: u32 = 7;
/// Longer than the followers' election timeout.
const MUTED_ROUNDS: u32 = 15;

/// A sole voter is its own quorum, and gets no acknowledgements while it is idle.
fn is_sole_voter(metrics: &RaftMetrics<Types>) -> bool {
    metrics.membership_config.voter_ids().eq([metrics.id])
}

fn build_status(
    applied: Option<LogId>,
    replica: &Replica,
    metrics: &RaftMetrics<Types>,
    target: Option<LogId>,
) -> GroupStatus {
    let term = metrics.vote.leader_id.term;
    let membership = metrics.membership_config.membership();
    let has_quorum = is_sole_voter(metrics)
        || metrics
            .last_quorum_acked
            .is_some_and(|acked| acked.elapsed() < replica.host.config.get_quorum_timeout());
    let is_serving = metrics.state == ServerState::Leader
        && has_quorum
        && applied.is_some_and(|log_id| get_term(&log_id) == term);
    GroupStatus {
        leader: metrics.current_leader.filter(|id| *id != replica.host.node_id || is_serving),
        term,
        is_serving,
        is_recovered: applied.is_some() && applied >= target,
        membership: Membership {
            voters: membership.voter_ids().collect(),
            changing_voters: match &membership.get_joint_config()[..] {
                [old, new] => old ^ new,
                _ => BTreeSet::new(),
            },
            learners: membership.non_write_voter_ids().collect(),
            is_joint: membership.get_joint_config().len() > 1,
            is_committed: *metrics.membership_config.log_id() <= applied,
        },
        recovery_blocker: None,
    }
}

/// Keeps the status current, and returns when Raft stops. The replica is recovered once it has
/// applied `recovery_target`.
pub(crate) async fn publish_status(
    replica: &Replica,
    raft: &Raft,
    recovery_target: Option<LogId>,
) -> Error {
    let metrics = raft.metrics();
    let mut server_metrics = raft.server_metrics();
    let mut applied_index = replica.applied.index.subscribe();
    let mut vote = raft.watch_vote_progress();
    let interval = replica.host.config.heartbeat_interval;
    let mut has_new_vote = true;
    loop {
        let (status, is_leader) = {
            let applied = replica.applied.get_log_id();
            let current = metrics.borrow_watched();
            if let Err(error) = &current.running_state {
                return Error::Refused(format!("group {} failed: {error}", replica.group_id));
            }
            (
                build_status(applied, replica, &current, recovery_target),
                current.state == ServerState::Leader,
            )
        };
        // openraft lets a removed voter campaign until it knows that its removal is committed.
        // Recovery asks only voters, so no other replica may lead.
        let is_voter = status.membership.voters.contains(&replica.host.node_id);
        raft.runtime_config().elect(is_voter && replica.get_log_bound().is_none());
        // The metrics change with every message, so they are watched only during a transition.
        let is_in_transition = has_new_vote || !status.is_recovered || status.leader.is_none();
        let is_awaiting_entries = !status.is_recovered || (is_leader && !status.is_serving);
        replica.status.send_if_modified(|published| {
            let recovery_blocker = published.recovery_blocker.clone();
            let status = GroupStatus { recovery_blocker, ..status };
            if status.is_serving && !published.is_serving {
                tracing::info!(group_id = replica.group_id, term = status.term, "leading a group");
            }
            let is_modified = *published != status;
            *published = status;
            is_modified
        });
        let period = if is_leader || is_in_transition { interval } else { interval * 3 };
        tokio::select! {
            biased;
            () = sleep_until(replica.host.get_next_tick(period)) => has_new_vote = false,
            result = vote.changed() => match result {
                Ok(()) => has_new_vote = true,
                // A panic in Raft closes its channels and leaves the metrics as they were.
                Err(_) => {
                    let cause = raft.is_initialized().await.err();
                    return Error::Refused(format!("group {} stopped: {cause:?}", replica.group_id));
                }
            },
            Ok(()) = server_metrics.changed(), if is_in_transition => {}
            Ok(()) = applied_index.changed(), if is_awaiting_entries => {}
        }
    }
}

/// While this replica leads, sends heartbeats at the same instants as the host's other groups.
///
/// A leader that can send but not receive would keep its followers from electing another, so it
/// mutes itself for a while. Counting rounds instead of time exempts a process that was paused.
pub(crate) async fn send_heartbeats(replica: &Replica, raft: &Raft) {
    let metrics = raft.metrics();
    let interval = replica.host.config.heartbeat_interval;
    let (mut previous_ack, mut unanswered_rounds) = (None, 0);
    let mut previous_heartbeats = BTreeMap::new();
    loop {
        sleep_until(replica.host.get_next_tick(interval)).await;
        let is_serving = replica.status.borrow().is_serving;
        let is_due = {
            let metrics = metrics.borrow_watched();
            let heartbeats = metrics.heartbeat.clone().filter(|_| is_serving).unwrap_or_default();
            let mut silence_durations = replica.silence_durations.lock();
            silence_durations.retain(|node_id, _| heartbeats.contains_key(node_id));
            for (node_id, time) in heartbeats.iter().filter(|(id, _)| **id != metrics.id) {
                let duration = silence_durations.entry(*node_id).or_default();
                let is_silent = previous_heartbeats.get(node_id) == Some(time);
                *duration = if is_silent { *duration + interval } else { Default::default() };
            }
            previous_heartbeats = heartbeats;
            let is_unanswered = metrics.state == ServerState::Leader
                && metrics.last_quorum_acked == previous_ack
                && !is_sole_voter(&metrics);
            unanswered_rounds = if is_unanswered { unanswered_rounds + 1 } else { 0 };
            unanswered_rounds %= ROUNDS_BEFORE_MUTING + MUTED_ROUNDS;
            previous_ack = metrics.last_quorum_acked;
            // Only a leader has these times. Replication that was just acknowledged is a heartbeat.
            metrics.heartbeat.iter().flatten().any(|(node_id, time)| {
                *node_id != replica.host.node_id
                    && time.is_none_or(|it| it.elapsed() >= interval * 3 / 2)
            })
        };
        replica.is_muted.store(unanswered_rounds >= ROUNDS_BEFORE_MUTING, Ordering::Relaxed);
        if is_due {
            let _ = raft.trigger().heartbeat().await;
        }
    }
}

/// Returns whether the pending writes become durable promptly. A group has no leader while the votes
/// of a transfer wait for the disk.
pub(crate) async fn is_disk_responsive(replica: &Replica) -> bool {
    let host = &replica.host;
    matches!(timeout(host.config.heartbeat_interval * 3, host.wal.flush()).await, Ok(Ok(())))
}

/// Transfers leadership to `target` if it is an up-to-date voter that accepts it.
pub(crate) async fn transfer_leadership(
    replica: &Replica,
    raft: &Raft,
    target: NodeId,
) -> Result<(), Error> {
    transfer_unless_cancelled(replica, raft, target, || false).await
}

/// Checks `is_cancelled` once `target` has accepted, just before writes pause.
async fn transfer_unless_cancelled(
    replica: &Replica,
    raft: &Raft,
    target: NodeId,
    is_cancelled: impl FnOnce() -> bool,
) -> Result<(), Error> {
    let term = replica.get_serving_term(None)?;
    let host = &replica.host;
    if target == host.node_id {
        return Ok(());
    }
    let metrics = replica.get_metrics();
    let is_up_to_date = (metrics.matched_indexes.get(&target))
        .is_some_and(|index| index + MAX_TRANSFER_LAG >= metrics.last_log_index);
    let is_voter = replica.status.borrow().membership.voters.contains(&target);
    let offer = || host.router.send_request(target, replica.group_id, Request::OfferLeadership);
    if !is_voter || !is_up_to_date || !matches!(offer().await, Reply::AcceptLeadership) {
        return Err(Error::Refused(format!("node {target} is not an available, up-to-date voter")));
    }
    if is_cancelled() {
        return Err(Error::Refused(format!("the transfer to node {target} was cancelled")));
    }
    raft.trigger().transfer_leader(target).await.map_err(|_| Error::Stopped)?;
    let mut status = replica.status.subscribe();
    let new_leader = status.wait_for(|status| status.term > term && status.leader.is_some());
    match timeout(host.config.get_transfer_timeout(0), new_leader).await {
        Ok(Ok(status)) if status.leader == Some(target) => Ok(()),
        _ => Err(Error::Refused(format!("node {target} did not become the leader"))),
    }
}

/// Returns the voters in the order of preference for leadership.
fn rank_voters(replica: &Replica, voters: &BTreeSet<NodeId>) -> Vec<NodeId> {
    let mut ranking: Vec<_> = voters.iter().copied().collect();
    let voter_count = ranking.len().max(1);
    let group_id = replica.group_id as usize;
    let preferred = *replica.preferred_leader.lock();
    let preferred_index = ranking.iter().position(|voter| Some(*voter) == preferred);
    ranking.rotate_left(preferred_index.unwrap_or(group_id % voter_count));
    // The groups of an absent node are spread over the other voters.
    if let [_, others @ ..] = &mut ranking[..] {
        others.rotate_left(group_id / voter_count % others.len().max(1));
    }
    ranking
}

/// Transfers leadership to the first voter in the order of preference that accepts it.
pub(crate) async fn transfer_to_any_voter(replica: &Replica, raft: &Raft) {
    let voters = replica.status.borrow().membership.voters.clone();
    for target in rank_voters(replica, &voters) {
        if target != replica.host.node_id
            && transfer_leadership(replica, raft, target).await.is_ok()
        {
            return;
        }
    }
}

/// While this replica leads, periodically offers leadership to the preferred voter.
pub(crate) async fn balance_leadership(replica: &Replica, raft: &Raft) {
    let mut status = replica.status.subscribe();
    let is_postponed = || tokio::time::Instant::now() < *replica.balancing_resumes_at.lock();
    while status.wait_for(|status| status.is_serving).await.is_ok() {
        sleep(replica.host.config.heartbeat_interval * 5).await;
        let Membership { voters, is_joint, is_committed, .. } = status.borrow().membership.clone();
        if replica.host.is_releasing_leadership.load(Ordering::Relaxed) {
            transfer_to_any_voter(replica, raft).await;
        } else if let Some(&target) = rank_voters(replica, &voters).first()
            && target != replica.host.node_id
            && is_committed
            && !is_joint
            && is_disk_responsive(replica).await
        {
            // A refusal means that the preferred voter is not ready; the next round asks again.
            let _ = transfer_unless_cancelled(replica, raft, target, is_postponed).await;
        }
    }
}
