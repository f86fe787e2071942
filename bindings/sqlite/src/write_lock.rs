//! The lock that orders the write transactions of all connections to one replica.

use std::sync::Arc;
use std::time::{Duration, Instant};

use lazypage_core::{
    Result, bail,
    locks::{Condvar, Mutex},
};

/// It is not tied to a thread, since a connection may move between threads.
#[derive(Default)]
pub struct WriteLock {
    /// The address of the holder's file name.
    holder: Mutex<Option<usize>>,
    released: Condvar,
}

/// Releases the lock when it is dropped.
pub struct WriteGuard(Arc<WriteLock>);

impl WriteLock {
    /// Waits for at most `timeout`. Returns `None` if `name_address` already holds the lock.
    pub fn acquire(
        self: &Arc<Self>,
        name_address: usize,
        timeout: Duration,
    ) -> Result<Option<WriteGuard>> {
        let mut holder = self.holder.lock();
        let start = Instant::now();
        while holder.is_some_and(|it| it != name_address) {
            let remaining = timeout.saturating_sub(start.elapsed());
            if remaining.is_zero() {
                bail!(
                    ReplicaLocked,
                    "another connection has a write transaction open on this replica"
                );
            }
            self.released.wait_for(&mut holder, remaining);
        }
        Ok(holder.replace(name_address).is_none().then(|| WriteGuard(self.clone())))
    }
}

impl Drop for WriteGuard {
    fn drop(&mut self) {
        *self.0.holder.lock() = None;
        self.0.released.notify_all();
    }
}
