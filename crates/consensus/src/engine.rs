//! All replicas of a host as one state machine without I/O.
//!
//! The driver passes in what has happened, and then calls `run_step`. One step serves every group,
//! so the groups share one log write, one fsync and one batch per peer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::Instant;

use crate::applied::LoadedState;
use crate::context::Context;
use crate::entry::Snapshot;
use crate::inbox::{Event, InboundBatch, Inbox};
use crate::link::Link;
use crate::message::{Body, MAX_BATCH_BYTES, Message, Reply, Request};
use crate::outbox::Outbox;
use crate::pacing::Pacer;
use crate::proposal::Demand;
use crate::recovery::send_report;
use crate::replica::GroupReplica;
use crate::running::RunningReplica;
use crate::shared::SharedReplica;
use crate::wal::Wal;
use crate::{BoxError, Error, GroupId, Health, NodeId};

/// The number of ticks without a write after which the log syncs an empty frame. A stalled disk
/// must be noticed, and its voters demoted, before a peer's recovery needs their reports.
const DISK_PROBE_TICKS: u32 = 20;

/// The work that a step leaves to the driver.
#[derive(Default)]
pub(crate) struct Effects {
    /// The result of each goes to `handle_send_result`.
    pub batches: Vec<(NodeId, Vec<Message>)>,
    /// The result of each goes to `handle_heartbeat_result`.
    pub heartbeat_batches: Vec<(NodeId, Vec<Message>)>,
    /// The result of each goes to `handle_loaded_snapshot`.
    pub loads: Vec<SnapshotLoad>,
}

pub(crate) struct SnapshotLoad {
    pub shared: Arc<SharedReplica>,
    pub snapshot: Snapshot,
    /// Whether the replica does not run yet, so that any later state serves too.
    pub is_start: bool,
}

/// What all replicas share.
struct Environment {
    node_id: NodeId,
    heartbeat_interval: Duration,
    wal: Arc<Wal>,
    inbox: Arc<Inbox>,
    outbox: Outbox,
    now: Instant,
    synced_sequence: u64,
    /// That of the application at the last tick.
    health: Health,
}

impl Environment {
    fn get_context(&mut self, group_id: GroupId) -> Context<'_> {
        Context {
            node_id: self.node_id,
            group_id,
            now: self.now,
            heartbeat_interval: self.heartbeat_interval,
            synced_sequence: self.synced_sequence,
            is_releasing_leadership: self.inbox.is_releasing_leadership.load(Ordering::Relaxed),
            health: self.health,
            wal: &self.wal,
            outbox: &mut self.outbox,
        }
    }
}

pub(crate) struct Engine {
    environment: Environment,
    replicas: BTreeMap<GroupId, GroupReplica>,
    links: BTreeMap<NodeId, Link>,
    pacer: Pacer,
    /// The groups that may have results to publish.
    changed_groups: BTreeSet<GroupId>,
    /// The groups that wait for an fsync.
    unsynced_groups: BTreeSet<GroupId>,
    /// The groups whose proposal queue may hold work.
    demanding_groups: BTreeSet<GroupId>,
    /// The groups with proposals in their log that are not yet applied.
    replicating_groups: BTreeSet<GroupId>,
    tick_time: Instant,
    /// The number of ticks since the last fsync.
    idle_disk_ticks: u32,
    /// No replica campaigns before this time or the next tick.
    election_time: Option<Instant>,
    round_time: Option<Instant>,
    /// Until this time, the write-ahead log delays its next fsync.
    sync_time: Option<Instant>,
}

impl Engine {
    pub fn new(
        node_id: NodeId,
        heartbeat_interval: Duration,
        wal: Arc<Wal>,
        inbox: Arc<Inbox>,
        now: Instant,
    ) -> Self {
        let (outbox, synced_sequence) = (Outbox::default(), 0);
        Self {
            environment: Environment {
                node_id,
                heartbeat_interval,
                wal,
                inbox,
                outbox,
                now,
                synced_sequence,
                health: Health::Unknown,
            },
            replicas: BTreeMap::new(),
            links: BTreeMap::new(),
            pacer: Pacer::new(now),
            changed_groups: BTreeSet::new(),
            unsynced_groups: BTreeSet::new(),
            demanding_groups: BTreeSet::new(),
            replicating_groups: BTreeSet::new(),
            tick_time: now,
            idle_disk_ticks: 0,
            election_time: None,
            round_time: None,
            sync_time: None,
        }
    }

    /// Returns the replica of `group_id` for a change, which the next step publishes.
    fn open_replica(&mut self, group_id: GroupId) -> Option<(&mut GroupReplica, Context<'_>)> {
        let replica = self.replicas.get_mut(&group_id)?;
        self.changed_groups.insert(group_id);
        Some((replica, self.environment.get_context(group_id)))
    }

    /// Sets the time, and the sequence number of the last durable write.
    pub fn begin_step(&mut self, now: Instant, synced_sequence: u64) {
        self.environment.now = now;
        if std::mem::replace(&mut self.environment.synced_sequence, synced_sequence)
            < synced_sequence
        {
            self.idle_disk_ticks = 0;
            for group_id in std::mem::take(&mut self.unsynced_groups) {
                if let Some((replica, mut context)) = self.open_replica(group_id)
                    && let Some(running) = replica.get_running()
                {
                    running.raft.handle_sync(&mut context);
                }
            }
        }
    }

    pub fn handle_event(&mut self, event: Event) -> Result<(), Error> {
        match event {
            Event::Batch(batch) => return self.handle_batch(batch),
            Event::Start(mut replica) => {
                let group_id = replica.shared.group_id;
                replica.start_replica(&mut self.environment.get_context(group_id));
                self.replicas.insert(group_id, *replica);
                self.changed_groups.insert(group_id);
            }
            Event::Stop(group_id) => {
                self.replicas.remove(&group_id);
                self.replicating_groups.remove(&group_id);
            }
            Event::Operation(group_id, operation) => {
                if let Some((replica, mut context)) = self.open_replica(group_id)
                    && let Some(running) = replica.get_running()
                {
                    running.handle_operation(&mut context, operation);
                }
            }
        }
        Ok(())
    }

    fn handle_batch(&mut self, batch: InboundBatch) -> Result<(), Error> {
        let get_progress =
            |it: &Environment| (it.wal.get_written_sequence(), it.outbox.count_unsynced());
        let previous_progress = get_progress(&self.environment);
        self.handle_messages(batch.sender, batch.messages)?;
        let progress = get_progress(&self.environment);
        if progress.0 > previous_progress.0 {
            self.pacer.record_arrival(batch.sender, self.environment.now);
        }
        // After a full batch more are waiting, and should not wait for this host's disk.
        let awaits_sync = progress != previous_progress && batch.byte_count < MAX_BATCH_BYTES;
        let sequence = if awaits_sync { progress.0 } else { 0 };
        self.environment.outbox.get_peer(batch.sender);
        let link = self.links.entry(batch.sender).or_default();
        link.open_response(
            self.environment.node_id,
            batch.response,
            sequence,
            self.environment.now,
        );
        link.schedule_probe(self.environment.now, self.environment.heartbeat_interval);
        Ok(())
    }

    fn handle_messages(&mut self, sender: NodeId, messages: Vec<Message>) -> Result<(), Error> {
        for Message { group_id, incarnation, mut peer_incarnations, body } in messages {
            let context = &mut self.environment.get_context(group_id);
            let known_incarnation = context.get_incarnation(sender);
            // A host also reports for a replica that does not run.
            let is_exempt =
                matches!(body, Body::Reply(Reply::Report { .. } | Reply::Superseded(_)));
            if incarnation < known_incarnation && !is_exempt {
                context.send_message(sender, Reply::Superseded(known_incarnation));
                continue;
            }
            if incarnation > known_incarnation {
                peer_incarnations.insert(sender, incarnation);
            }
            context.merge_incarnations(peer_incarnations);
            if let Body::Request(Request::GetReport { nonce, last_log_id }) = body {
                let mut has_verified_log = false;
                let running = self.open_replica(group_id).and_then(|(replica, context)| {
                    has_verified_log = replica.has_verified_log;
                    Some(replica.get_running()?.raft.fence_follower(&context, sender))
                });
                let (is_running, leader_bound) = (running.is_some(), running.flatten());
                let context = &mut self.environment.get_context(group_id);
                send_report(
                    context,
                    sender,
                    nonce,
                    last_log_id,
                    is_running,
                    leader_bound,
                    has_verified_log,
                );
            } else if let Some((replica, mut context)) = self.open_replica(group_id) {
                replica.handle_message(&mut context, sender, body)?;
            }
        }
        Ok(())
    }

    /// Takes the replies in the response to a batch, or `None` if the call failed.
    pub fn handle_send_result(
        &mut self,
        target: NodeId,
        replies: Option<Vec<Message>>,
    ) -> Result<(), Error> {
        let link = self.links.entry(target).or_default();
        link.is_batch_in_flight = false;
        self.environment.outbox.get_peer(target).is_unreachable = replies.is_none();
        if let Some(replies) = replies {
            link.heartbeat_lane.record_main_response();
            return self.handle_messages(target, replies);
        }
        link.heartbeat_lane.record_main_failure();
        link.retry_time = Some(self.environment.now + self.environment.heartbeat_interval / 2);
        for (&group_id, replica) in &mut self.replicas {
            replica.handle_send_failure(&mut self.environment.get_context(group_id), target);
        }
        Ok(())
    }

    /// Like [`Self::handle_send_result`], for a heartbeat batch.
    pub fn handle_heartbeat_result(
        &mut self,
        target: NodeId,
        replies: Option<Vec<Message>>,
    ) -> Result<(), Error> {
        self.links.entry(target).or_default().heartbeat_lane.record_batch_end();
        let Some(replies) = replies else { return Ok(()) };
        self.environment.outbox.get_peer(target).is_unreachable = false;
        self.handle_messages(target, replies)
    }

    pub fn handle_loaded_snapshot(
        &mut self,
        shared: &Arc<SharedReplica>,
        snapshot: Snapshot,
        result: Result<LoadedState, BoxError>,
    ) {
        if let Some((replica, context)) = self.open_replica(shared.group_id)
            && Arc::ptr_eq(&replica.shared, shared)
        {
            replica.handle_loaded_snapshot(&context, snapshot, result);
        }
    }

    pub fn run_step(&mut self) -> Result<Effects, Error> {
        let mut effects = Effects::default();
        self.run_timers()?;
        // Applying first frees capacity for the round.
        self.publish_results(&mut effects);
        if self.is_round_due() {
            self.run_round();
            self.publish_results(&mut effects);
            // A queue may hold more than one entry.
            self.round_time =
                self.is_round_due().then_some(self.environment.now).or(self.round_time);
        }
        self.environment.inbox.set_round_scheduled(self.round_time.is_some());
        self.sync_time = self.pacer.get_sync_time(self.environment.now);
        self.environment.wal.set_delayed(self.sync_time.is_some());
        self.build_batches(&mut effects);
        Ok(effects)
    }

    /// Returns when the next step is due without an event.
    pub fn get_deadline(&self) -> Instant {
        let link_deadlines = self.links.values().filter_map(Link::get_deadline);
        let immediate = (!self.changed_groups.is_empty()).then_some(self.environment.now);
        let deadlines = link_deadlines.chain(self.election_time).chain(self.round_time);
        deadlines.chain(self.sync_time).chain(immediate).fold(self.tick_time, Instant::min)
    }

    fn run_timers(&mut self) -> Result<(), Error> {
        let now = self.environment.now;
        let is_tick = self.tick_time <= now;
        if !is_tick && self.election_time.is_none_or(|time| now < time) {
            return Ok(());
        }
        if is_tick {
            self.tick_time = now + self.environment.heartbeat_interval;
            self.environment.health = *self.environment.inbox.health.lock();
            self.idle_disk_ticks = self.idle_disk_ticks.saturating_add(1);
            let Environment { wal, synced_sequence, .. } = &self.environment;
            if self.idle_disk_ticks >= DISK_PROBE_TICKS
                && wal.get_written_sequence() == *synced_sequence
            {
                wal.request_sync();
            }
        }
        self.election_time = None;
        for (&group_id, replica) in &mut self.replicas {
            let context = &mut self.environment.get_context(group_id);
            if is_tick {
                replica.handle_tick(context);
                replica.check_abandonment()?;
            }
            if let Some(running) = replica.get_running() {
                running.raft.check_election_deadline(context)?;
            }
            self.changed_groups.insert(group_id);
        }
        Ok(())
    }

    fn publish_results(&mut self, effects: &mut Effects) {
        for group_id in std::mem::take(&mut self.changed_groups) {
            let Some(replica) = self.replicas.get_mut(&group_id) else { continue };
            let load = replica.take_requested_load();
            let is_start = replica.get_running().is_none();
            effects.loads.extend(load.map(|snapshot| SnapshotLoad {
                shared: replica.shared.clone(),
                snapshot,
                is_start,
            }));
            let Some(running) = replica.get_running() else { continue };
            running.publish_results(&mut self.environment.get_context(group_id));
            let deadline = running.raft.get_election_deadline().filter(|it| *it < self.tick_time);
            self.election_time = self.election_time.into_iter().chain(deadline).min();
            if running.awaits_sync() {
                self.unsynced_groups.insert(group_id);
            }
            if running.has_unapplied_entries() {
                self.changed_groups.insert(group_id);
            }
            match running.has_entries_in_flight() {
                true => self.replicating_groups.insert(group_id),
                false => self.replicating_groups.remove(&group_id),
            };
        }
    }

    /// Returns whether the queued proposals should be submitted now, and schedules that otherwise.
    fn is_round_due(&mut self) -> bool {
        let Environment { inbox, now, .. } = &self.environment;
        self.demanding_groups.extend(inbox.take_demanding_groups());
        self.pacer.is_busy = inbox.is_busy.load(Ordering::Relaxed);
        let full_batch_size = self.pacer.get_full_batch_size();
        inbox.full_batch_size.store(full_batch_size, Ordering::Relaxed);
        let mut demand = Demand::None;
        self.demanding_groups.retain(|group_id| {
            let Some(replica) = self.replicas.get_mut(group_id) else { return false };
            let running = replica.get_running();
            demand = running.map_or(demand, |it| demand.max(it.get_demand(full_batch_size)));
            replica.shared.proposals.get_demand(true, full_batch_size) > Demand::None
        });
        self.round_time = match demand {
            Demand::None => None,
            Demand::Immediate => Some(*now),
            Demand::NextRound => {
                Some(self.pacer.get_round_time(*now, !self.replicating_groups.is_empty()))
            }
        };
        self.round_time.take_if(|time| *time <= *now).is_some()
    }

    fn run_round(&mut self) {
        self.pacer.record_round(self.environment.now);
        for &group_id in &self.demanding_groups {
            let Some(running) =
                self.replicas.get_mut(&group_id).and_then(GroupReplica::get_running)
            else {
                continue;
            };
            let count = running.submit_proposals(&mut self.environment.get_context(group_id));
            self.pacer.record_submission(group_id, count);
            self.changed_groups.insert(group_id);
        }
    }

    fn build_batches(&mut self, effects: &mut Effects) {
        let Environment { node_id, now, synced_sequence, heartbeat_interval, .. } =
            self.environment;
        self.environment.outbox.release_synced(synced_sequence);
        for target in Vec::from_iter(self.environment.outbox.peers.keys().copied()) {
            let link = self.links.entry(target).or_default();
            let outbox = self.environment.outbox.get_peer(target);
            link.send_due_response(node_id, outbox, synced_sequence, now);
            if !link.can_send_batch(now) {
                if link.heartbeat_lane.is_batch_due(now) {
                    self.build_heartbeat_batch(target, effects);
                }
                continue;
            }
            let (mut batch, group_ids) = link.start_batch(outbox);
            let may_send_entries = link.heartbeat_lane.may_send_entries();
            let mut has_lost_entries = false;
            for group_id in group_ids {
                let running = self.replicas.get_mut(&group_id).and_then(GroupReplica::get_running);
                let context = &mut self.environment.get_context(group_id);
                let max_bytes = if may_send_entries { batch.get_remaining_bytes() } else { 0 };
                let Some(RunningReplica { raft, .. }) = running else { continue };
                has_lost_entries |= raft.has_lost_entries(target);
                if let Some(request) = raft.build_append(context, target, max_bytes) {
                    let has_peer_incarnations = raft.may_change_membership(target, &request);
                    batch.add_message(context.build_message(request.into(), has_peer_incarnations));
                }
            }
            if !batch.messages.is_empty() || link.is_probe_due {
                link.record_batch(now);
                if !has_lost_entries {
                    link.heartbeat_lane.record_main_batch(batch.bytes, now, heartbeat_interval);
                }
                effects.batches.push((target, batch.messages));
            }
        }
    }

    /// The groups stay in `append_groups`, since the next main batch has their entries.
    fn build_heartbeat_batch(&mut self, target: NodeId, effects: &mut Effects) {
        let link = self.links.entry(target).or_default();
        let outbox = self.environment.outbox.get_peer(target);
        let mut messages = link.take_small_messages(outbox);
        for group_id in outbox.append_groups.clone() {
            let running = self.replicas.get_mut(&group_id).and_then(GroupReplica::get_running);
            let context = &self.environment.get_context(group_id);
            if let Some(RunningReplica { raft, .. }) = running
                && let Some(request) = raft.build_heartbeat(context, target)
            {
                let has_peer_incarnations = raft.may_change_membership(target, &request);
                messages.push(context.build_message(request.into(), has_peer_incarnations));
            }
        }
        if !messages.is_empty() {
            let Environment { now, heartbeat_interval, .. } = self.environment;
            link.heartbeat_lane.record_batch(now, heartbeat_interval);
            effects.heartbeat_batches.push((target, messages));
        }
    }
}
