//! Waits for syncs: those that the application asks for, and those that follow its writes.

use std::time::Duration;

use lazypage_core::{ErrorKind, Result, error, script::Script};
use lazypage_replica::{Device, SyncId, SyncOutcome, Ticket};

use super::{Engine, Retry};

/// After this long without progress, a read replays its own writes on the old snapshot instead.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);

impl Engine {
    /// Uploads the outbox and moves to the head.
    pub fn sync(
        &self,
        scripts: &[Script],
        ticket: Option<&Ticket>,
        retry: &mut Retry,
    ) -> Result<SyncOutcome> {
        self.run_sync(retry, |device| device.request_sync(scripts.to_vec(), ticket.cloned()))
    }

    /// Like [`Self::sync`], for the sync that `request_sync` requests.
    pub fn run_sync(
        &self,
        retry: &mut Retry,
        request_sync: impl Fn(&mut Device) -> SyncId,
    ) -> Result<SyncOutcome> {
        loop {
            let id = request_sync(&mut self.lock());
            let result = self.upload_until(retry, Some(id), |it| it.get_sync_result(id).cloned());
            self.lock().remove_sync_request(id);
            match result? {
                Err(error) => retry.recover_from(self, error)?,
                outcome => {
                    self.save_connection_hints();
                    return outcome;
                }
            }
        }
    }

    /// Moves to the head. If only background writes are left by then, does not wait for their upload.
    pub fn sync_ahead_of_uploads(&self, retry: &mut Retry) -> Result<()> {
        let mut shared = self.lock();
        if !shared.state.iterate_undecided_entries().any(|entry| entry.is_background) {
            drop(shared);
            return self.sync(&[], None, retry).map(drop);
        }
        let (id, sync_count) =
            (shared.request_sync(Vec::new(), None), shared.get_finished_sync_count());
        drop(shared);
        let result = self.upload_until(retry, Some(id), |shared| {
            let has_moved = shared.get_finished_sync_count() > sync_count
                && shared.state.iterate_live_entries().all(|it| it.is_queued() && it.is_background);
            has_moved
                .then_some(Ok(()))
                .or_else(|| Some(shared.get_sync_result(id)?.clone().map(drop)))
        });
        self.lock().remove_sync_request(id);
        result?.or_else(|error| {
            retry.recover_from(self, error).and_then(|()| self.sync(&[], None, retry)).map(drop)
        })
    }

    /// Fails if a sync has left a write up to `last_sequence` without an outcome. The replica moves
    /// without a write that the servers keep leaving undecided.
    pub fn check_writes_are_decided(&self, last_sequence: u64) -> Result<()> {
        let shared = self.lock();
        let undecided = shared.state.iterate_undecided_entries().next();
        let Some(entry) = undecided.filter(|it| it.sequence <= last_sequence) else {
            return Ok(());
        };
        let cause = shared.get_failure().map(|(_, error)| error.clone());
        // The sync has succeeded, so an expired token has been refreshed, or the next call refreshes it.
        let cause = cause.filter(|error| error.kind != ErrorKind::TokenExpired);
        let mut error = cause.unwrap_or_else(|| error!(Unavailable, "a write has no outcome"));
        error.message += &format!("; write {} stays queued", entry.get_id());
        Err(error)
    }

    /// Waits briefly for the pages that follow an outcome in its reply.
    pub fn wait_for_arriving_sync(&self) {
        let mut progress_count = {
            let shared = self.lock_current();
            if !shared.is_sync_arriving() || shared.is_unreachable {
                return;
            }
            shared.get_progress_count()
        };
        loop {
            let deadline = self.get_time() + REFRESH_TIMEOUT.min(self.client.timeout);
            let is_done = self.wait_until(deadline, |shared, _| {
                let previous_count =
                    std::mem::replace(&mut progress_count, shared.get_progress_count());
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

    /// Tries to reach a snapshot with every acknowledged write that the device cannot replay
    /// exactly, but not for long.
    pub fn refresh_after_writes(&self) {
        self.lock().record_read();
        self.wait_for_arriving_sync();
        let shared = self.lock();
        if shared.state.has_commit_without_local_run() && !shared.is_offline {
            drop(shared);
            self.try_sync_briefly();
            self.lock().record_read();
        }
    }

    /// Syncs if the network answers soon. Returns whether it did.
    pub fn try_sync_briefly(&self) -> bool {
        let mut retry = Retry::with_timeout(self, REFRESH_TIMEOUT.min(self.client.timeout));
        let is_synced =
            !self.lock().is_unreachable && self.sync_ahead_of_uploads(&mut retry).is_ok();
        self.lock().is_unreachable = !is_synced;
        is_synced
    }
}
