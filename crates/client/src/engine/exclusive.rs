//! Lets a thread that must not block, such as an event loop, take the engine's lock repeatedly.
//!
//! Other threads hold that lock during an fsync. While one thread has exclusive use, they wait instead.

use std::thread::{self, ThreadId};

use lazypage_core::locks::MutexGuard;

use super::{Engine, Shared};

#[derive(Default)]
pub(super) struct ExclusiveUse {
    thread_id: Option<ThreadId>,
    /// The other threads that wait for the lock. They precede the next exclusive use.
    waiter_count: usize,
}

/// Ends the exclusive use when it is dropped, which must happen while its thread does not hold the lock.
pub(crate) struct ExclusiveGuard<'a>(&'a Engine);

impl Engine {
    /// Returns `None` if another thread holds or awaits the lock. Otherwise only the current thread
    /// gets the lock until the guard is dropped. That thread must not wait for any other meanwhile.
    pub fn try_begin_exclusive_use(&self) -> Option<(ExclusiveGuard<'_>, MutexGuard<'_, Shared>)> {
        let mut shared = self.shared.try_lock()?;
        let ExclusiveUse { thread_id: thread_id @ None, waiter_count: 0 } =
            &mut shared.exclusive_use
        else {
            return None;
        };
        *thread_id = Some(thread::current().id());
        Some((ExclusiveGuard(self), shared))
    }

    /// Returns once no other thread has exclusive use.
    pub(super) fn wait_for_exclusive_use(&self, shared: &mut MutexGuard<'_, Shared>) {
        while shared.exclusive_use.thread_id.is_some_and(|id| id != thread::current().id()) {
            shared.exclusive_use.waiter_count += 1;
            self.exclusive_use_end.wait(shared);
            shared.exclusive_use.waiter_count -= 1;
        }
    }
}

impl Drop for ExclusiveGuard<'_> {
    fn drop(&mut self) {
        self.0.shared.lock().exclusive_use.thread_id = None;
        self.0.exclusive_use_end.notify_all();
    }
}
