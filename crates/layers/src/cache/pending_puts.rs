//! Notices a put that takes too long. A client that retries returns no error until its last attempt.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::ObjectId;

/// A put is overdue after this delay plus its size at `MIN_BYTES_PER_SECOND`.
const MIN_OVERDUE_DELAY: Duration = Duration::from_secs(8);
const MIN_BYTES_PER_SECOND: f64 = 1e6;

/// The puts in progress, each with the time at which it is overdue.
#[derive(Default)]
pub(crate) struct PendingPuts(Mutex<BTreeSet<(Instant, ObjectId)>>);

/// Keeps a put registered until it is dropped.
pub(crate) struct PutGuard<'a>(&'a PendingPuts, (Instant, ObjectId));

impl PendingPuts {
    pub fn register_put(&self, object: ObjectId, byte_count: usize) -> PutGuard<'_> {
        let transfer_time = Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND);
        let entry = (Instant::now() + MIN_OVERDUE_DELAY + transfer_time, object);
        self.0.lock().insert(entry);
        PutGuard(self, entry)
    }

    pub fn find_overdue_put(&self, shard: u32) -> Option<ObjectId> {
        let (now, puts) = (Instant::now(), self.0.lock());
        let mut objects = puts.iter().take_while(|put| put.0 <= now).map(|put| put.1);
        objects.find(|object| object.shard == shard)
    }
}

impl Drop for PutGuard<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}
