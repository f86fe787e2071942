//! The life cycle of a local replica: recovery, the load of its snapshot, and then Raft.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::applied::LoadedState;
use crate::context::Context;
use crate::entry::{LogId, Snapshot};
use crate::era::check_same_era;
use crate::incarnation::Incarnation;
use crate::message::{Body, Reply};
use crate::recovery::{BoundMonitor, ForceMonitor, Recovery, RecoveryOutcome};
use crate::running::RunningReplica;
use crate::shared::SharedReplica;
use crate::wal::Record;
use crate::{BoxError, Error, NodeId, RecoveryBlocker};

/// The number of ticks between an abandoned force and the host's failure, so that one restart serves
/// all groups of the node.
const ABANDONMENT_TICKS: u32 = 30;

enum Phase {
    /// The next tick starts a recovery.
    Idle,
    Recovering(Box<Recovery>),
    LoadingSnapshot(LogId),
    /// Only in this phase does the replica answer Raft messages.
    Running(Box<RunningReplica>, BoundMonitor),
    /// The state machine may have applied entries of an abandoned force, so the process must restart.
    Abandoned {
        tick_count: u32,
    },
}

/// Dropping it stops the replica.
pub(crate) struct GroupReplica {
    pub shared: Arc<SharedReplica>,
    /// Whether the log was current at the start, and no other process has used this node's id since.
    pub has_verified_log: bool,
    phase: Phase,
    /// The snapshot that the driver should load.
    requested_load: Option<Snapshot>,
    is_loading: bool,
    force_monitor: ForceMonitor,
}

impl GroupReplica {
    pub fn new(shared: Arc<SharedReplica>) -> Self {
        Self {
            shared,
            has_verified_log: false,
            phase: Phase::Idle,
            requested_load: None,
            is_loading: false,
            force_monitor: ForceMonitor::default(),
        }
    }

    /// Starts the first recovery. A current log keeps its incarnation, since it may resume.
    pub fn start_replica(&mut self, context: &mut Context) {
        self.has_verified_log = context.has_current_log();
        match self.has_verified_log {
            true => self.handle_tick(context),
            false => self.start_incarnation(context, 0),
        }
    }

    /// Starts a recovery under an incarnation above `superseding`. The applied state is kept.
    fn start_incarnation(&mut self, context: &mut Context, superseding: Incarnation) {
        context.draw_incarnation(superseding);
        self.clear_status();
        (self.phase, self.requested_load) = (Phase::Idle, None);
        self.handle_tick(context);
    }

    fn clear_status(&self) {
        self.shared.observations.lock().followers = None;
        self.shared.status.send_modify(|status| {
            (status.is_serving, status.is_recovered, status.leader) = (false, false, None);
        });
    }

    pub fn get_running(&mut self) -> Option<&mut RunningReplica> {
        match &mut self.phase {
            Phase::Running(running, _) => Some(running),
            _ => None,
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        let lost_nodes = self.list_lost_nodes(context);
        if self.get_running().is_none() {
            // They were queued while an earlier incarnation served.
            self.shared.proposals.refuse_all();
        }
        self.force_monitor.handle_tick(context, &self.shared);
        match &mut self.phase {
            Phase::Abandoned { tick_count } => *tick_count += 1,
            Phase::Idle => self.phase = Phase::Recovering(Recovery::new(context).into()),
            Phase::Recovering(_) | Phase::LoadingSnapshot(_) => {}
            Phase::Running(running, bound_monitor) => {
                running.set_lost_nodes(context, &lost_nodes);
                running.handle_tick(context);
                let blocker = bound_monitor.handle_tick(context);
                self.publish_blocker(blocker);
            }
        }
        self.advance_recovery(context);
    }

    /// Fails once the process must restart after an abandoned force.
    pub fn check_abandonment(&self) -> Result<(), Error> {
        match self.phase {
            Phase::Abandoned { tick_count: ABANDONMENT_TICKS.. } => Err(Error::Refused(format!(
                "the force of group {} is abandoned; restart this node",
                self.shared.group_id
            ))),
            _ => Ok(()),
        }
    }

    /// Empties the log, which is less recent than that of every other replica.
    fn abandon_force(&mut self, context: &Context) {
        let reason = "every other replica has a more recent log; abandoning the force";
        tracing::warn!(group_id = context.group_id, "{reason}");
        let (state, fork_points) = Default::default();
        context.write_records([
            Record::TruncateFrom(0),
            Record::State(state),
            Record::ForkPoints(fork_points),
        ]);
        self.clear_status();
        (self.phase, self.requested_load) = (Phase::Abandoned { tick_count: 0 }, None);
    }

    fn list_lost_nodes(&self, context: &Context) -> BTreeSet<NodeId> {
        match &self.shared.settings.lock().lost_nodes {
            Some((node_ids, expiry_time)) if context.now < *expiry_time => node_ids.clone(),
            _ => BTreeSet::new(),
        }
    }

    fn advance_recovery(&mut self, context: &mut Context) {
        let lost_nodes = self.list_lost_nodes(context);
        let Phase::Recovering(recovery) = &mut self.phase else { return };
        let seed_nodes = self.shared.settings.lock().seed_nodes.clone();
        let outcome = recovery.try_complete(
            context,
            &self.shared.markers.lock(),
            &seed_nodes,
            lost_nodes,
            self.has_verified_log,
        );
        match outcome {
            RecoveryOutcome::Pending => {
                let blocker = recovery.send_queries(context, &seed_nodes);
                return self.publish_blocker(blocker);
            }
            RecoveryOutcome::NeedsNewIncarnation => return self.start_incarnation(context, 0),
            RecoveryOutcome::Complete => self.publish_blocker(None),
        }
        self.requested_load = (context.read_log(|log| log.state.snapshot.clone()))
            .filter(|snapshot| Some(snapshot.log_id) > self.shared.applied.get_log_id());
        match &self.requested_load {
            Some(snapshot) => self.phase = Phase::LoadingSnapshot(snapshot.log_id),
            None => self.start_raft(context),
        }
    }

    fn start_raft(&mut self, context: &Context) {
        let running = RunningReplica::new(context, self.shared.clone());
        self.phase = Phase::Running(Box::new(running), BoundMonitor::default());
    }

    /// Sets the blocker in the status, and logs it if it has changed.
    fn publish_blocker(&self, blocker: Option<RecoveryBlocker>) {
        if self.shared.status.borrow().recovery_blocker != blocker {
            if let Some(blocker) = &blocker {
                tracing::error!(group_id = self.shared.group_id, "{blocker}");
            }
            self.shared.status.send_modify(|status| status.recovery_blocker = blocker);
        }
    }

    /// An error means that the replica must stop.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        body: Body,
    ) -> Result<(), Error> {
        match (&mut self.phase, body) {
            (Phase::Abandoned { .. }, _) => {}
            (_, Body::Reply(Reply::Report { nonce, report }))
                if self.force_monitor.has_nonce(nonce) =>
            {
                let is_rejected = self.force_monitor.handle_report(context, sender, &report);
                if is_rejected {
                    self.abandon_force(context);
                }
            }
            (_, Body::Reply(Reply::Superseded(incarnation)))
                if incarnation > context.get_incarnation(context.node_id) =>
            {
                if self.get_running().is_some() {
                    let reason = "another process has used this node's id; recovering again";
                    tracing::warn!(group_id = context.group_id, sender, "{reason}");
                }
                self.has_verified_log = false;
                self.start_incarnation(context, incarnation);
            }
            (Phase::Recovering(recovery), Body::Reply(Reply::Report { nonce, report })) => {
                if self.shared.applied.get_log_id().is_some() {
                    let vote = context.read_log(|log| log.state.vote);
                    check_same_era(context.group_id, vote, report.vote)?;
                }
                recovery.handle_report(context, sender, nonce, *report);
                self.advance_recovery(context);
            }
            (Phase::Running(_, monitor), Body::Reply(Reply::Report { nonce, report })) => {
                monitor.handle_report(sender, nonce, &report);
            }
            (Phase::Running(running, _), body) => {
                running.handle_message(context, sender, body)?;
                let offered = running.raft.take_offered_snapshot();
                if offered.is_some() && !self.is_loading {
                    self.requested_load = offered;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Reacts to a batch that may not have reached `target`.
    pub fn handle_send_failure(&mut self, context: &mut Context, target: NodeId) {
        match &mut self.phase {
            Phase::Recovering(recovery) => recovery.schedule_retry(context, target),
            Phase::Running(running, _) => running.raft.handle_send_failure(context, target),
            Phase::Idle | Phase::LoadingSnapshot(_) | Phase::Abandoned { .. } => {}
        }
    }

    /// Returns a snapshot to load. The result must be passed to `handle_loaded_snapshot`.
    pub fn take_requested_load(&mut self) -> Option<Snapshot> {
        self.requested_load.take().inspect(|_| self.is_loading = true)
    }

    pub fn handle_loaded_snapshot(
        &mut self,
        context: &Context,
        snapshot: Snapshot,
        result: Result<LoadedState, BoxError>,
    ) {
        self.is_loading = false;
        let warn = |error: &_| tracing::warn!(group_id = context.group_id, %error, "cannot load the snapshot");
        match (&mut self.phase, result.inspect_err(warn)) {
            (Phase::Running(running, _), Ok(loaded)) => {
                running.install_snapshot(context, snapshot, loaded);
            }
            (Phase::LoadingSnapshot(log_id), Ok(loaded)) if *log_id == snapshot.log_id => {
                self.shared.applied.install_snapshot(snapshot, loaded);
                self.start_raft(context);
            }
            // Object storage is down, or the peers know a newer snapshot by now.
            (Phase::LoadingSnapshot(_), Err(_)) => self.phase = Phase::Idle,
            // A leader offers its newest snapshot again, or an earlier incarnation began the load.
            _ => {}
        }
    }
}

impl Drop for GroupReplica {
    fn drop(&mut self) {
        self.shared.proposals.close();
        self.clear_status();
        self.shared.is_stopped.send_replace(true);
    }
}
