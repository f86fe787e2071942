//! Follows a volume's head without polling.

use std::time::Duration;

use lazypage_core::{
    ErrorKind, Lsn, Result, error,
    transport::FrameStream,
    wire::{Frame, Operation},
};

use crate::{Replica, SyncReport, engine::Retry};

/// Syncs a replica whenever another device has committed. Dropping it ends the subscription.
pub struct Subscription {
    replica: Replica,
    stream: Option<FrameStream>,
    /// The newest snapshot that the application has been told of.
    reported_lsn: Option<Lsn>,
    /// The newest head that the server has announced.
    announced_lsn: Option<Lsn>,
}

impl Replica {
    /// Subscribes to the snapshots after the current one. It connects at the first wait.
    pub fn subscribe(&self) -> Subscription {
        let reported_lsn = self.engine.lock_current().state.get_lsn();
        Subscription { replica: self.clone(), stream: None, reported_lsn, announced_lsn: None }
    }
}

impl Subscription {
    /// Waits for a newer snapshot and syncs to it. Returns `None` if there is none within
    /// `timeout`. Commits in quick succession are delivered as one. A lost connection is opened
    /// again, and no commit is missed.
    pub fn wait_for_snapshot(&mut self, timeout: Duration) -> Result<Option<SyncReport>> {
        let engine = self.replica.engine.clone();
        let deadline = engine.get_time().saturating_add(timeout);
        let mut retry = Retry::new(&engine);
        while self.announced_lsn <= self.reported_lsn {
            let mut stream = match self.stream.take() {
                Some(stream) => stream,
                None => engine.start_call(Operation::Subscribe, true)?,
            };
            let Some(frame) = engine.receive_frame_until(&mut stream, deadline) else {
                self.stream = Some(stream);
                return Ok(None);
            };
            let describe_end = || error!(Unavailable, "the subscription has ended");
            match frame.and_then(|frame| frame.ok_or_else(describe_end)) {
                Ok(frame) => {
                    if let Frame::Head(head) = frame {
                        self.announced_lsn = Some(head.lsn);
                    }
                    self.stream = Some(stream);
                }
                Err(error) => {
                    if error.kind == ErrorKind::VolumeRecreated {
                        self.reported_lsn = None;
                    }
                    // A quiet subscription is not a stalled one.
                    if engine.get_time() >= retry.get_deadline() {
                        retry.record_progress(&engine);
                    }
                    retry.recover_from(&engine, error)?;
                    if engine.get_time() >= deadline {
                        return Ok(None);
                    }
                }
            }
        }
        let report = self.replica.sync()?;
        (self.reported_lsn, self.announced_lsn) = (Some(report.snapshot.id.lsn), None);
        Ok(Some(report))
    }
}
