//! The lock that orders local writes: each is built on the view that the previous one left.

use std::{sync::Arc, time::Duration};

use lazypage_core::{Result, TransactionId, bail};

use super::{Engine, Shared};

#[derive(Default)]
pub(super) struct WriterLock {
    /// The write of the latest attempt of a transaction that may run again.
    attempt_id: Option<TransactionId>,
    /// Counts the acquisitions, so it identifies the latest guard.
    generation: u64,
    state: LockState,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum LockState {
    #[default]
    Free,
    Held,
    /// From this time on, another writer may take the lock from its holder.
    PreemptibleAfter(Duration),
}

/// Holds the writer lock, unless it has been preempted.
pub(crate) struct WriterGuard {
    engine: Arc<Engine>,
    generation: u64,
}

impl Engine {
    pub fn acquire_writer(self: &Arc<Self>) -> Result<WriterGuard> {
        self.acquire_writer_when(|_| true)
    }

    /// Also waits while a call awaits the outcome of the previous attempt of any transaction. The new
    /// attempt would read that one's rows, and so be blocked by its refusal.
    pub fn acquire_writer_for_attempt(self: &Arc<Self>) -> Result<WriterGuard> {
        self.acquire_writer_when(|shared| {
            let claimed_id =
                shared.writer_lock.attempt_id.filter(|&id| shared.state.is_claimed(id));
            let entry = claimed_id.and_then(|id| shared.state.find_entry(id));
            shared.is_offline || entry.is_none_or(|entry| entry.get_applied_lsn().is_some())
        })
    }

    fn acquire_writer_when(
        self: &Arc<Self>,
        is_ready: impl Fn(&Shared) -> bool,
    ) -> Result<WriterGuard> {
        let deadline = self.get_time().saturating_add(self.client.timeout);
        loop {
            let mut shared = self.lock_current();
            let (state, now) = (shared.writer_lock.state, self.get_time());
            let was_ready = is_ready(&shared);
            let wakeup_time = match state {
                _ if !was_ready => deadline,
                LockState::Held => deadline,
                LockState::PreemptibleAfter(time) if now < time => time.min(deadline),
                LockState::Free | LockState::PreemptibleAfter(_) => {
                    shared.state.track_failures(false);
                    let lock = &mut shared.writer_lock;
                    lock.state = LockState::Held;
                    lock.generation += 1;
                    return Ok(WriterGuard { engine: self.clone(), generation: lock.generation });
                }
            };
            drop(shared);
            if now >= deadline {
                bail!(Unavailable, "another write transaction is open on this replica");
            }
            self.wait_until(wakeup_time, |shared, _| {
                (shared.writer_lock.state != state || is_ready(shared) != was_ready).then_some(())
            });
        }
    }
}

impl WriterGuard {
    /// Notes that the write `id` is an attempt, for [`Engine::acquire_writer_for_attempt`].
    pub fn set_attempt_id(&self, id: TransactionId) {
        self.engine.lock().writer_lock.attempt_id = Some(id);
    }

    /// Lets another writer take the lock once `delay` has passed.
    pub fn allow_preemption(&self, delay: Duration) {
        let state = LockState::PreemptibleAfter(self.engine.get_time().saturating_add(delay));
        self.engine.update(|shared| self.set_state(shared, state));
    }

    /// Ends [`Self::allow_preemption`]. Fails if another writer has taken the lock.
    pub fn forbid_preemption(&self) -> Result<()> {
        self.set_state(&mut self.engine.lock(), LockState::Held);
        self.check_not_preempted()
    }

    /// Fails with `StaleSnapshot` if another writer has taken the lock.
    pub fn check_not_preempted(&self) -> Result<()> {
        if self.engine.lock().writer_lock.generation != self.generation {
            bail!(StaleSnapshot, "another write on this replica has preempted the transaction");
        }
        Ok(())
    }

    /// Returns `false`, and changes nothing, if another writer has taken the lock.
    fn set_state(&self, shared: &mut Shared, state: LockState) -> bool {
        let is_holder = shared.writer_lock.generation == self.generation;
        if is_holder {
            shared.writer_lock.state = state;
        }
        is_holder
    }
}

impl Drop for WriterGuard {
    fn drop(&mut self) {
        self.engine.update(|shared| {
            if self.set_state(shared, LockState::Free) {
                shared.state.track_failures(false);
                shared.state.reclaim_spill_file();
            }
        });
    }
}
