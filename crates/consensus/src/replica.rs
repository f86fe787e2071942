//! The life cycle of a local replica: recovery, then Raft and the tasks around it.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{AppendEntriesRequest, VoteRequest};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::sleep;

use crate::host::HostContext;
use crate::message::{Reply, Request};
use crate::pre_vote::LatestPreVote;
use crate::proposer::{ProposalQueue, run_proposer};
use crate::raft::{
    AppliedState, ErasedMachine, LogId, LogStore, MachineAdapter, PeerClientFactory, Raft,
    Snapshot, SnapshotData, Types, Vote,
};
use crate::recovery::AcknowledgementFence;
use crate::response::ReplySender;
use crate::wal::Record;
use crate::{
    Error, GroupId, GroupMetrics, GroupOptions, GroupStatus, NodeId, ProposeError, leadership,
    recovery,
};

/// The limit on a replica's queued requests, and on those in progress.
const MAX_INBOUND_REQUESTS: usize = 256;
/// For how many heartbeat intervals after a snapshot a leader keeps the log for its followers.
const LOG_RETENTION_INTERVALS: u32 = 30;

pub(crate) struct InboundRequest {
    pub request: Request,
    pub reply_sender: ReplySender,
}

pub(crate) struct Replica {
    pub host: Arc<HostContext>,
    pub group_id: GroupId,
    pub applied: Arc<AppliedState>,
    pub proposals: ProposalQueue,
    pub status: watch::Sender<GroupStatus>,
    pub seed_nodes: Mutex<BTreeSet<NodeId>>,
    /// The node whose report the recovery in progress does not wait for.
    pub lost_node: Mutex<Option<NodeId>>,
    pub silence_durations: Mutex<BTreeMap<NodeId, Duration>>,
    pub last_append_time: Mutex<Option<tokio::time::Instant>>,
    pub preferred_leader: Mutex<Option<NodeId>>,
    /// Before this time, leadership is not transferred to the preferred leader.
    pub balancing_resumes_at: Mutex<tokio::time::Instant>,
    /// Set when recovery is complete. Until then the replica answers no request.
    running: OnceLock<(Raft, mpsc::Sender<InboundRequest>)>,
    /// Allows one snapshot to be loaded at a time.
    snapshot_loads: Semaphore,
    pub is_stopped: watch::Sender<bool>,
    /// While set, the replica sends no append request.
    pub is_muted: Arc<AtomicBool>,
    pub fence: Arc<AcknowledgementFence>,
    latest_pre_vote: Arc<LatestPreVote>,
}

impl Replica {
    pub fn new(
        host: Arc<HostContext>,
        group_id: GroupId,
        machine: Arc<dyn ErasedMachine>,
        options: GroupOptions,
    ) -> Self {
        Self {
            proposals: ProposalQueue::new(&host.config),
            applied: Arc::new(AppliedState::new(machine, host.application_runtime.clone())),
            host,
            group_id,
            status: watch::Sender::default(),
            seed_nodes: Mutex::new(options.seed_nodes),
            lost_node: Mutex::new(None),
            silence_durations: Mutex::default(),
            last_append_time: Mutex::new(None),
            preferred_leader: Mutex::new(None),
            balancing_resumes_at: Mutex::new(tokio::time::Instant::now()),
            running: OnceLock::new(),
            snapshot_loads: Semaphore::new(1),
            is_stopped: watch::Sender::new(false),
            is_muted: Arc::default(),
            fence: Arc::default(),
            latest_pre_vote: Arc::default(),
        }
    }

    /// Returns the Raft instance, unless the replica is still recovering.
    pub fn get_raft(&self) -> Result<&Raft, ProposeError> {
        self.running.get().map(|(raft, _)| raft).ok_or(ProposeError::NotLeader { leader: None })
    }

    /// Returns the term in which this replica serves, which must equal `expected_term` if given.
    pub fn get_serving_term(&self, expected_term: Option<u64>) -> Result<u64, ProposeError> {
        let status = self.status.borrow();
        match status.is_serving && expected_term.is_none_or(|term| term == status.term) {
            true => Ok(status.term),
            false => Err(ProposeError::NotLeader { leader: status.leader }),
        }
    }

    /// Waits for `operation` until shortly after this replica stops serving in `term`. The delay
    /// lets entries that were in flight during a leadership transfer complete.
    pub async fn run_while_serving<T>(
        &self,
        term: u64,
        operation: impl Future<Output = T>,
    ) -> Result<T, ProposeError> {
        let leadership_lost = async {
            let mut status = self.status.subscribe();
            let _ = status.wait_for(|status| !status.is_serving || status.term != term).await;
            sleep(self.host.config.heartbeat_interval * 3).await;
        };
        tokio::select! {
            biased;
            output = operation => Ok(output),
            () = leadership_lost => Err(ProposeError::Unknown),
        }
    }

    /// Returns the recovery bound, if the local log has not reached it.
    pub fn get_log_bound(&self) -> Option<LogId> {
        let wal = &self.host.wal;
        wal.read_group(self.group_id, |log| log.state.bound.as_ref().map(|bound| bound.log_id))
    }

    pub fn get_metrics(&self) -> GroupMetrics {
        let snapshot_index = self.applied.get_snapshot_log_id().map(|log_id| log_id.index);
        let (last_log_id, entry_bytes) = self.host.wal.read_group(self.group_id, |log| {
            (log.get_last_log_id(), log.count_bytes_after(snapshot_index))
        });
        let replication = (self.get_raft().ok())
            .and_then(|raft| raft.metrics().borrow_watched().replication.clone());
        let silence_durations = self.silence_durations.lock().clone();
        GroupMetrics {
            silence_durations,
            last_log_index: last_log_id.map_or(0, |log_id| log_id.index),
            applied_index: *self.applied.index.borrow(),
            snapshot_index: snapshot_index.unwrap_or(0),
            log_bytes: entry_bytes as u64,
            command_count: self.applied.command_count.load(Ordering::Relaxed),
            matched_indexes: (replication.into_iter().flatten())
                .filter_map(|(node_id, matched)| Some((node_id, matched?.index)))
                .collect(),
        }
    }

    /// Returns whether the request was accepted; if so, the replica will reply.
    pub fn enqueue_request(&self, request: InboundRequest) -> bool {
        self.running.get().is_some_and(|(_, inbox)| inbox.try_send(request).is_ok())
    }

    /// Runs the replica until `is_stopped` is set or it fails.
    pub async fn run(self: Arc<Self>) {
        let mut is_stopped = self.is_stopped.subscribe();
        let serving = AssertUnwindSafe(self.recover_and_serve()).catch_unwind().map(|result| {
            result.unwrap_or_else(|_| {
                Err(Error::Refused(format!("group {} panicked", self.group_id)))
            })
        });
        let failure = tokio::select! {
            biased;
            _ = is_stopped.wait_for(|is_stopped| *is_stopped) => None,
            result = serving => result.err(),
        };
        self.is_stopped.send_replace(true);
        self.proposals.close();
        self.status.send_modify(|status| {
            (status.is_serving, status.is_recovered, status.leader) = (false, false, None);
        });
        if let Ok(raft) = self.get_raft() {
            let _ = raft.shutdown().await;
        }
        if let Some(error) = failure {
            self.host.report_failure(&error);
        }
    }

    async fn recover_and_serve(self: &Arc<Self>) -> Result<(), Error> {
        self.recover_state().await?;
        let (host, group_id) = (&self.host, self.group_id);
        let recovery_target = host.wal.read_group(group_id, |log| log.get_upper_bound());
        let raft = Raft::new(
            host.node_id,
            Arc::new(host.config.build_raft_config()),
            PeerClientFactory {
                router: host.router.clone(),
                wal: host.wal.clone(),
                group_id,
                is_muted: self.is_muted.clone(),
                fence: self.fence.clone(),
                latest_pre_vote: self.latest_pre_vote.clone(),
            },
            LogStore { wal: host.wal.clone(), group_id },
            MachineAdapter { applied: self.applied.clone(), wal: host.wal.clone() },
        )
        .await
        .map_err(|error| Error::Refused(format!("cannot start group {group_id}: {error}")))?;
        let (inbox, requests) = mpsc::channel(MAX_INBOUND_REQUESTS);
        let (raft, _) = self.running.get_or_init(|| (raft, inbox));

        // Each of these has its own waker, so an event polls only the future that it concerns.
        let recovery_target = recovery_target.map(|bound| bound.log_id);
        let mut tasks = FuturesUnordered::from_iter([
            leadership::publish_status(self, raft, recovery_target).map(Err).boxed(),
            leadership::balance_leadership(self, raft).map(Ok).boxed(),
            leadership::send_heartbeats(self, raft).map(Ok).boxed(),
            recovery::monitor_bound(self).then(|()| std::future::pending()).boxed(),
            run_proposer(self, raft).map(Ok).boxed(),
            self.serve_requests(raft, requests).map(Ok).boxed(),
            self.truncate_log_after_snapshots(raft).map(Ok).boxed(),
        ]);
        tasks.next().await.unwrap_or(Ok(()))
    }

    /// Completes recovery and installs the newest snapshot.
    async fn recover_state(&self) -> Result<(), Error> {
        let (host, group_id) = (&self.host, self.group_id);
        loop {
            recovery::recover_group(self).await?;
            let snapshot = host.wal.read_group(group_id, |log| log.state.snapshot.clone());
            let Some(snapshot) = snapshot else { return Ok(()) };
            match self.applied.load_snapshot(&snapshot).await {
                Ok(loaded) => {
                    self.applied.install_snapshot(snapshot, loaded);
                    return Ok(());
                }
                // Object storage is down, or the peers know a newer snapshot by now.
                Err(error) => tracing::warn!(group_id, %error, "cannot load the snapshot"),
            }
            sleep(host.config.heartbeat_interval * 2).await;
        }
    }

    async fn truncate_log_after_snapshots(&self, raft: &Raft) {
        loop {
            self.applied.snapshot_announced.notified().await;
            // A follower that is a little behind needs the log, or it must load the checkpoint.
            for _ in 0..LOG_RETENTION_INTERVALS {
                let GroupMetrics { snapshot_index, matched_indexes, .. } = self.get_metrics();
                if matched_indexes.values().all(|index| *index >= snapshot_index) {
                    break;
                }
                sleep(self.host.config.heartbeat_interval).await;
            }
            // openraft ignores the trigger while it handles the previous one.
            while raft.metrics().borrow_watched().snapshot < self.applied.get_snapshot_log_id() {
                let _ = raft.trigger().snapshot().await;
                sleep(self.host.config.heartbeat_interval).await;
            }
        }
    }

    async fn serve_requests(&self, raft: &Raft, mut requests: mpsc::Receiver<InboundRequest>) {
        // New futures are first polled in insertion order, so Raft gets appends in order.
        let mut in_progress = FuturesUnordered::new();
        loop {
            let has_capacity = in_progress.len() < MAX_INBOUND_REQUESTS;
            tokio::select! {
                biased;
                Some(()) = in_progress.next() => {}
                Some(inbound) = requests.recv(), if has_capacity => in_progress.push(async move {
                    let reply = self.handle_request(raft, inbound.request).await;
                    let reply = reply.unwrap_or(Reply::Unavailable);
                    inbound.reply_sender.send_reply(&self.host.router, reply);
                }),
            }
        }
    }

    fn may_support_candidate(&self, request: &VoteRequest<Types>) -> bool {
        request.last_log_id >= self.get_log_bound()
    }

    fn may_grant_pre_vote(&self, request: &VoteRequest<Types>) -> bool {
        self.may_support_candidate(request)
            && !self.latest_pre_vote.has_priority_over(request, self.host.config.heartbeat_interval)
    }

    async fn handle_request(&self, raft: &Raft, request: Request) -> Option<Reply> {
        if let Request::Append(AppendEntriesRequest { vote, .. })
        | Request::InstallSnapshot(vote, _) = &request
            && let Err(error) = recovery::check_era(&self.host.wal, self.group_id, *vote)
        {
            self.host.report_failure(&error.into());
            return None;
        }
        Some(match request {
            Request::Append(request) => {
                *self.last_append_time.lock() = Some(tokio::time::Instant::now());
                Reply::from_append_result(raft.append_entries(request).await.ok()?)
            }
            Request::Vote(request) if self.may_support_candidate(&request) => {
                Reply::Vote(raft.vote(request).await.ok()?)
            }
            Request::PreVote(request) if self.may_grant_pre_vote(&request) => {
                Reply::Vote(raft.pre_vote(request).await.ok()?)
            }
            Request::InstallSnapshot(vote, snapshot) => {
                Box::pin(self.install_snapshot(raft, vote, snapshot)).await?
            }
            Request::TransferLeader(request) if self.get_log_bound().is_none() => {
                Reply::TransferLeader(Box::pin(raft.handle_transfer_leader(request)).await.ok()?)
            }
            Request::OfferLeadership
                if self.status.borrow().is_recovered
                    && !self.host.is_releasing_leadership.load(Ordering::Relaxed) =>
            {
                leadership::is_disk_responsive(self).await.then_some(Reply::AcceptLeadership)?
            }
            _ => return None,
        })
    }

    async fn install_snapshot(&self, raft: &Raft, vote: Vote, snapshot: Snapshot) -> Option<Reply> {
        let _permit = self.snapshot_loads.try_acquire().ok()?;
        let mut loaded = None;
        // Raft ignores a snapshot that is already applied, as after a lost reply.
        if self.applied.get_log_id() < Some(snapshot.log_id) {
            let warn =
                |error: &_| tracing::warn!(self.group_id, %error, "cannot load the snapshot");
            loaded = Some(self.applied.load_snapshot(&snapshot).await.inspect_err(warn).ok()?);
        }
        // The snapshot is stored before Raft purges the log that it replaces.
        self.host.wal.write_record(self.group_id, Record::Snapshot(Box::new(snapshot.clone())));
        self.host.wal.flush().await.ok()?;
        let meta = snapshot.build_meta();
        let snapshot = SnapshotData { snapshot, loaded };
        let response = raft.install_full_snapshot(vote, openraft::Snapshot { meta, snapshot });
        Some(Reply::InstallSnapshot(response.await.ok()?))
    }
}
