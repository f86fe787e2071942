//! Makes a duplicate of a write wait for the original's decision, so that only one of them runs SQL.
//!
//! The locks only save work. The sequencer finds every duplicate without them.

use std::{collections::HashMap, time::Duration};

use lazypage_core::TransactionId;
use parking_lot::Mutex;
use tokio::sync::watch;

/// The original may be blocked by a device that no longer reads its reply.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);

/// Each running request has at most one entry. Dropping its sender wakes the duplicates.
#[derive(Default)]
pub struct RecordingLocks(Mutex<HashMap<TransactionId, watch::Sender<()>>>);

/// Holds the lock of one write until it is dropped.
pub struct RecordingGuard<'a> {
    locks: &'a RecordingLocks,
    id: TransactionId,
}

impl Drop for RecordingGuard<'_> {
    fn drop(&mut self) {
        self.locks.0.lock().remove(&self.id);
    }
}

impl RecordingLocks {
    /// Returns `None` if one holder has kept the lock of `id` for [`LOCK_TIMEOUT`].
    pub async fn lock_write(&self, id: TransactionId) -> Option<RecordingGuard<'_>> {
        loop {
            let mut release = {
                let mut senders = self.0.lock();
                let Some(sender) = senders.get(&id) else {
                    senders.insert(id, watch::Sender::new(()));
                    return Some(RecordingGuard { locks: self, id });
                };
                sender.subscribe()
            };
            _ = tokio::time::timeout(LOCK_TIMEOUT, release.changed()).await.ok()?;
        }
    }
}
