//! The lock that orders local writes: each is built on the view that the previous one left.
//!
//! A write that is only queued must not wait for the network, so it may preempt a holder that does.

use std::{sync::Arc, time::Duration};

use lazypage_core::{Result, error};

use super::Engine;

/// How long a queued write waits before it preempts the holder.
const PREEMPTION_DELAY: Duration = Duration::from_secs(2);
/// After this many preemptions a holder keeps the lock, so that it does not starve.
const MAX_PREEMPTION_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct WriterLock {
    /// Identifies the latest holder.
    generation: u64,
    is_locked: bool,
    is_preemptible: bool,
}

pub(crate) struct WriterGuard {
    engine: Arc<Engine>,
    generation: u64,
    preemption_count: u32,
}

impl Engine {
    pub fn acquire_writer(self: &Arc<Self>) -> Result<WriterGuard> {
        self.lock_writer(self.client.timeout, false)
    }

    /// Like [`Self::acquire_writer`], but does not wait long for [`WriterGuard::run_preemptibly`].
    pub fn preempt_writer(self: &Arc<Self>) -> Result<WriterGuard> {
        let delay = PREEMPTION_DELAY.min(self.client.timeout);
        (self.lock_writer(delay, false))
            .or_else(|_| self.lock_writer(self.client.timeout - delay, true))
    }

    fn lock_writer(self: &Arc<Self>, timeout: Duration, may_preempt: bool) -> Result<WriterGuard> {
        let generation = self.wait_until(self.get_time().saturating_add(timeout), |shared, _| {
            let lock = &mut shared.writer_lock;
            (!lock.is_locked || may_preempt && lock.is_preemptible).then(|| {
                let generation = lock.generation + 1;
                *lock = WriterLock { generation, is_locked: true, is_preemptible: false };
                generation
            })
        });
        let describe_timeout =
            || error!(Unavailable, "another write transaction is open on this replica");
        let generation = generation.ok_or_else(describe_timeout)?;
        Ok(WriterGuard { engine: self.clone(), generation, preemption_count: 0 })
    }
}

impl WriterGuard {
    /// Runs `action`, which must add nothing to the outbox. The lock may be lost meanwhile.
    pub fn run_preemptibly<T>(&self, action: impl FnOnce() -> T) -> T {
        self.set_preemptible(self.preemption_count < MAX_PREEMPTION_COUNT);
        let result = action();
        self.set_preemptible(false);
        result
    }

    fn set_preemptible(&self, is_preemptible: bool) {
        let lock = &mut self.engine.lock().writer_lock;
        if lock.generation == self.generation {
            lock.is_preemptible = is_preemptible;
        }
        if is_preemptible {
            self.engine.signal.notify_waiters();
        }
    }

    /// Returns whether another write has taken the lock, so that a view opened under it is outdated.
    pub fn is_preempted(&self) -> bool {
        self.engine.lock().writer_lock.generation != self.generation
    }

    pub fn reacquire_if_preempted(&mut self) -> Result<()> {
        if self.is_preempted() {
            let preemption_count = self.preemption_count + 1;
            *self = self.engine.acquire_writer()?;
            self.preemption_count = preemption_count;
        }
        Ok(())
    }
}

impl Drop for WriterGuard {
    fn drop(&mut self) {
        self.engine.update(|shared| {
            if shared.writer_lock.generation == self.generation {
                shared.writer_lock.is_locked = false;
                shared.state.track_failures(false);
                shared.state.reclaim_spill_file();
            }
        });
    }
}
