//! Follows a volume's head without polling.

use std::time::Duration;

use lazypage_core::{
    ErrorKind, Result, SnapshotId, TransactionId, error,
    transport::FrameStream,
    wire::{Frame, Operation},
};

use crate::{Replica, SyncReport, engine::Retry};

/// Syncs a replica whenever another device has committed. Dropping it ends the subscription.
pub struct Subscription {
    replica: Replica,
    stream: Option<FrameStream>,
    /// The newest snapshot that the application has been told of.
    reported: Option<SnapshotId>,
    /// Whether the current stream has announced a head.
    has_head: bool,
    /// Whether the head is known to differ from `reported`.
    is_behind: bool,
}

impl Replica {
    /// Subscribes to the snapshots after the current one. It connects at the first wait.
    pub fn subscribe(&self) -> Subscription {
        let reported = self.engine.lock_current().state.get_snapshot().map(|snapshot| snapshot.id);
        Subscription {
            replica: self.clone(),
            stream: None,
            reported,
            has_head: false,
            is_behind: false,
        }
    }

    /// Like [`Self::sync_and_prefetch`], for a report that may not reach the application. Its
    /// refusals still block the writes that are built on them, until [`Self::mark_refusals_reported`].
    /// Later reports repeat its `was_reset`, until [`Self::mark_reset_reported`].
    pub fn sync_without_delivery(&self, scripts: &[crate::Script]) -> Result<SyncReport> {
        Ok(self.run_reported_sync(|device| device.request_sync(scripts.to_vec(), None))?.0)
    }

    /// Records that the application has received a report with `was_reset`.
    pub fn mark_reset_reported(&self) {
        self.engine.lock().state.mark_reset_reported();
    }

    /// Records that the application has been told that the writes `ids` are refused.
    pub fn mark_refusals_reported(&self, ids: &[TransactionId]) {
        let state = &mut self.engine.lock().state;
        state.mark_failures_reported(|id| ids.contains(&id));
        // A listing of the outbox also reports the writes that are being cancelled.
        let is_whole_listing = state.iterate_entries().all(|entry| {
            let id = entry.get_id();
            entry.is_live() || entry.is_reported || state.is_claimed(id) || ids.contains(&id)
        });
        if is_whole_listing {
            state.mark_outbox_reported();
        }
    }
}

impl Subscription {
    /// Waits for a newer snapshot and syncs to it. Returns `None` if there is none within
    /// `timeout`. Commits in quick succession are delivered as one. A lost connection is opened
    /// again, and no commit is missed.
    pub fn wait_for_snapshot(&mut self, timeout: Duration) -> Result<Option<SyncReport>> {
        let report = self.wait_without_delivery(timeout)?;
        Ok(report.inspect(|report| self.replica.mark_report_delivered(report)))
    }

    /// Like [`Self::wait_for_snapshot`], with the sync of [`Replica::sync_without_delivery`].
    pub fn wait_without_delivery(&mut self, timeout: Duration) -> Result<Option<SyncReport>> {
        let engine = self.replica.engine.clone();
        let deadline = engine.get_time().saturating_add(timeout);
        let mut retry = Retry::new(&engine);
        while !self.is_behind {
            let mut stream = match self.stream.take() {
                Some(stream) => stream,
                None => {
                    self.has_head = false;
                    engine.start_call(Operation::Subscribe, true)?
                }
            };
            let Some(frame) = engine.receive_frame_until(&mut stream, deadline) else {
                self.stream = Some(stream);
                return Ok(None);
            };
            let describe_end = || error!(Unavailable, "the subscription has ended");
            match frame.and_then(|frame| frame.ok_or_else(describe_end)) {
                Ok(frame) => {
                    if let Frame::Head(head) = frame {
                        self.is_behind = self.is_new_head(head)?;
                    }
                    self.stream = Some(stream);
                }
                Err(error) => {
                    if error.kind == ErrorKind::VolumeRecreated {
                        self.reported = None;
                        // Only a sync resets the replica. It reports this error too.
                        if error.restore.is_none() {
                            self.is_behind = true;
                            break;
                        }
                    }
                    // A quiet subscription is not a stalled one.
                    if engine.get_time() >= retry.get_deadline() {
                        retry.record_progress(&engine);
                    }
                    retry.recover_from(&engine, error).inspect_err(|error| {
                        self.is_behind = error.kind == ErrorKind::VolumeRecreated;
                    })?;
                    if engine.get_time() >= deadline {
                        return Ok(None);
                    }
                }
            }
        }
        let report = self.replica.sync_without_delivery(&[])?;
        (self.reported, self.is_behind) = (Some(report.snapshot.id), false);
        Ok(Some(report))
    }

    fn is_new_head(&mut self, head: SnapshotId) -> Result<bool> {
        let is_first = !std::mem::replace(&mut self.has_head, true);
        let Some(reported) = self.reported.filter(|reported| head.lsn <= reported.lsn) else {
            return Ok(true);
        };
        // Only a sync can tell a node that lags from a volume with another history.
        Ok(is_first
            && head != reported
            && self.replica.sync_before_write(&[])?.snapshot.id != reported)
    }
}
