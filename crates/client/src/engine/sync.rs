//! Syncs: those that the application asks for, and those that follow its writes.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use lazypage_core::{Error, Result, script::Script, wire::SnapshotInfo};
use lazypage_replica::WriteMode;

use super::{Engine, Retry, Shared, Ticket};

/// After this long without progress, a read replays its own writes on the old snapshot instead.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);

/// The new snapshot, and the pinned queries that failed.
pub(crate) type SyncResult = Result<(SnapshotInfo, Vec<(String, Error)>)>;
/// Is set once the sync has ended.
pub(crate) type SyncHandle = Arc<OnceLock<SyncResult>>;

/// A sync that has not started yet.
#[derive(Default)]
pub(crate) struct PendingSync {
    /// Prefetched in addition to the working set.
    pub scripts: Vec<Script>,
    pub ticket: Option<Ticket>,
    pub handle: SyncHandle,
}

impl Shared {
    /// Returns whether the server has run a write whose pages the replica does not have.
    fn has_unsynced_script(&self) -> bool {
        let mut entries = self.state.get_entries().iter();
        entries.any(|entry| entry.mode != WriteMode::Strict && entry.get_commit().is_some())
    }

    /// Makes the next write carry a sync, even in `script` mode.
    pub fn request_sync_with_write(&mut self) {
        (self.has_read_since_sync, self.expects_read_after_write) = (true, true);
    }

    /// Resets the replica if the application has been told `VolumeRecreated`.
    pub fn reset_if_due(&mut self) -> Result<bool> {
        let is_reset = self.state.reset_if_due()?;
        if is_reset {
            self.cached_view = None;
            self.abort_exchanges(&lazypage_core::error!(VolumeRecreated, "the replica was reset"));
        }
        Ok(is_reset)
    }
}

impl Engine {
    /// Uploads the outbox and moves to the head. Returns the pinned queries that failed too.
    pub fn sync(
        &self,
        scripts: &[Script],
        ticket: Option<&Ticket>,
        retry: &mut Retry,
    ) -> SyncResult {
        loop {
            let handle = SyncHandle::default();
            let pending_sync = PendingSync {
                scripts: scripts.to_vec(),
                ticket: ticket.cloned(),
                handle: handle.clone(),
            };
            let progress_count = self.lock().progress_count;
            match self.upload_until(retry, Some(pending_sync), |_| handle.get().cloned())? {
                Err(error) => {
                    if self.lock().progress_count != progress_count {
                        retry.record_progress(self);
                    }
                    retry.recover_from(self, error)?;
                }
                result => return result,
            }
        }
    }

    /// Waits briefly for the pages that follow an outcome in its reply.
    pub fn wait_for_arriving_sync(&self) {
        let mut progress_count = {
            let shared = self.lock_current();
            if !shared.is_sync_arriving() || shared.is_unreachable {
                return;
            }
            shared.progress_count
        };
        loop {
            let deadline = self.get_time() + REFRESH_TIMEOUT.min(self.client.timeout);
            let is_done = self.wait_until(deadline, |shared, _| {
                let previous_count = std::mem::replace(&mut progress_count, shared.progress_count);
                let is_done = !shared.is_sync_arriving();
                (is_done || previous_count != progress_count).then_some(is_done)
            });
            match is_done {
                Some(true) => return,
                Some(false) => {}
                None => return self.lock().is_unreachable = true,
            }
        }
    }

    /// Tries to reach a snapshot with every acknowledged write, but not for long: reads can also
    /// replay those writes.
    pub fn refresh_after_writes(&self) {
        let mut shared = self.lock_current();
        shared.expects_read_after_write |= std::mem::take(&mut shared.is_write_unread);
        if shared.state.get_entries().is_empty() {
            return;
        }
        drop(shared);
        self.wait_for_arriving_sync();
        let shared = self.lock();
        if shared.has_unsynced_script() && !shared.is_offline && !shared.is_unreachable {
            drop(shared);
            self.try_sync_briefly();
        }
    }

    /// Syncs if the network answers soon. Returns whether it did.
    pub fn try_sync_briefly(&self) -> bool {
        let mut retry = Retry::with_timeout(self, REFRESH_TIMEOUT.min(self.client.timeout));
        let is_synced = !self.lock().is_unreachable && self.sync(&[], None, &mut retry).is_ok();
        self.lock().is_unreachable = !is_synced;
        is_synced
    }
}
