//! The lock that orders local writes: each is built on the view that the previous one left.

use std::{sync::Arc, time::Duration};

use lazypage_core::{Result, TransactionId, bail};

use lazypage_replica::OutboxEntry;

use super::{Engine, Retry, Shared};

/// The end of a claim wakes no thread, so a wait for it checks again after this time.
const CLAIM_POLL_INTERVAL: Duration = Duration::from_millis(100);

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

    /// Also waits while a call awaits the outcome of the previous attempt of any transaction, or of
    /// another write. The new attempt would read that one's rows, and so be blocked by its refusal.
    pub fn acquire_writer_for_attempt(self: &Arc<Self>) -> Result<WriterGuard> {
        let writer = self.acquire_writer_when(|shared| {
            let claimed_id =
                shared.writer_lock.attempt_id.filter(|&id| shared.state.is_claimed(id));
            let entry = claimed_id.and_then(|id| shared.state.find_entry(id));
            shared.is_offline || entry.is_none_or(|entry| entry.get_applied_lsn().is_some())
        })?;
        self.wait_for_awaited_writes(|_| true)?;
        Ok(writer)
    }

    /// Waits until no call awaits the outcome of a stored write for which `is_included`.
    pub fn wait_for_awaited_writes(&self, is_included: fn(&OutboxEntry) -> bool) -> Result<()> {
        let end_sequence = self.lock().state.get_next_sequence();
        let is_finished = |shared: &Shared| {
            let awaited = shared.state.find_awaited_entry(is_included);
            shared.is_offline || awaited.is_none_or(|entry| entry.sequence >= end_sequence)
        };
        let mut retry = Retry::new(self);
        while !is_finished(&self.lock_current()) {
            let wake_time = self.get_time().saturating_add(CLAIM_POLL_INTERVAL);
            self.upload_with_wake_time(&mut retry, None, wake_time, |shared| {
                (is_finished(shared) || self.get_time() >= wake_time).then_some(())
            })?;
        }
        Ok(())
    }

    fn acquire_writer_when(
        self: &Arc<Self>,
        is_ready: impl Fn(&Shared) -> bool,
    ) -> Result<WriterGuard> {
        let deadline = self.get_time().saturating_add(self.client.get_call_timeout());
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
