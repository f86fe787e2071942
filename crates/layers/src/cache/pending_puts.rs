//! Notices a put that takes too long. A client that retries returns no error until its last attempt.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A put is overdue after this delay plus its size at `MIN_BYTES_PER_SECOND`.
const MIN_OVERDUE_DELAY: Duration = Duration::from_secs(8);
const MIN_BYTES_PER_SECOND: f64 = 1e6;

/// The puts in progress, each with the time at which it is overdue and the name of its object.
pub struct PendingPuts<Name>(Mutex<BTreeSet<(Instant, Name)>>);

/// Keeps a put registered until it is dropped.
pub struct PutGuard<'a, Name: Ord>(&'a PendingPuts<Name>, (Instant, Name));

impl<Name> Default for PendingPuts<Name> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<Name: Clone + Ord> PendingPuts<Name> {
    /// Registers the put of `byte_count` bytes as `object`.
    pub fn register_put(&self, object: Name, byte_count: usize) -> PutGuard<'_, Name> {
        let transfer_time = Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND);
        let entry = (Instant::now() + MIN_OVERDUE_DELAY + transfer_time, object);
        self.0.lock().insert(entry.clone());
        PutGuard(self, entry)
    }

    /// Lists the objects whose puts are overdue.
    pub fn list_overdue_puts(&self) -> Vec<Name> {
        let (now, puts) = (Instant::now(), self.0.lock());
        puts.iter().take_while(|put| put.0 <= now).map(|put| put.1.clone()).collect()
    }
}

impl<Name: Ord> Drop for PutGuard<'_, Name> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}
