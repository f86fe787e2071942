//! Locks for the code of a device, which must work in a forked child.
//!
//! Invariant: a lock shares no state with any other. Those of `parking_lot` queue their waiters in one
//! table for the process, and a child can inherit a locked part of that. The standard `Mutex` lets a
//! thread that locks in a loop starve the others.

use std::{
    sync::{
        self, PoisonError,
        atomic::{
            AtomicBool, AtomicU32,
            Ordering::{Relaxed, SeqCst},
        },
    },
    time::{Duration, Instant},
};

/// A thread that has waited this long precedes those that have not.
const STARVATION_TIMEOUT: Duration = Duration::from_millis(1);
/// A thread tries this often before it blocks, with exponentially longer pauses.
const SPIN_COUNT: u32 = 6;

/// A mutex without poisoning.
pub type Mutex<T> = lock_api::Mutex<RawMutex, T>;
/// The guard of a [`Mutex`].
pub type MutexGuard<'a, T> = lock_api::MutexGuard<'a, RawMutex, T>;

/// The blocked threads of one lock.
struct WaitQueue {
    waiter_count: AtomicU32,
    /// A waiter holds it from its count and its last check until it blocks.
    mutex: sync::Mutex<()>,
    condition: sync::Condvar,
}

impl WaitQueue {
    const fn new() -> Self {
        Self {
            waiter_count: AtomicU32::new(0),
            mutex: sync::Mutex::new(()),
            condition: sync::Condvar::new(),
        }
    }

    fn lock_mutex(&self) -> sync::MutexGuard<'_, ()> {
        self.mutex.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns whether a thread waits. If so, each waiter has either blocked, or has yet to check.
    fn synchronize_waiters(&self) -> bool {
        (self.waiter_count.load(SeqCst) > 0).then(|| drop(self.lock_mutex())).is_some()
    }
}

/// The state of a [`Mutex`].
pub struct RawMutex {
    is_locked: AtomicBool,
    /// The waiters that have passed [`STARVATION_TIMEOUT`]. It changes only under the queue's mutex.
    starving_count: AtomicU32,
    queue: WaitQueue,
}

impl RawMutex {
    fn try_acquire(&self, is_starving: bool) -> bool {
        (is_starving || self.starving_count.load(Relaxed) == 0)
            && !self.is_locked.swap(true, SeqCst)
    }

    #[cold]
    fn lock_contended(&self) {
        for exponent in 0..SPIN_COUNT {
            (0..2 << exponent).for_each(|_| std::hint::spin_loop());
            if !self.is_locked.load(Relaxed) && self.try_acquire(false) {
                return;
            }
        }
        let (start, mut is_starving) = (Instant::now(), false);
        let mut guard = self.queue.lock_mutex();
        self.queue.waiter_count.fetch_add(1, SeqCst);
        while !self.try_acquire(is_starving) {
            guard = self.queue.condition.wait(guard).unwrap_or_else(PoisonError::into_inner);
            if !is_starving && start.elapsed() >= STARVATION_TIMEOUT {
                is_starving = true;
                self.starving_count.fetch_add(1, Relaxed);
            }
        }
        self.starving_count.fetch_sub(is_starving.into(), Relaxed);
        self.queue.waiter_count.fetch_sub(1, SeqCst);
    }

    #[cold]
    fn wake_waiters(&self) {
        let guard = self.queue.lock_mutex();
        // Only a starving waiter may take the lock then, and `notify_one` could select another.
        let has_starving_waiter = self.starving_count.load(Relaxed) > 0;
        drop(guard);
        match has_starving_waiter {
            true => self.queue.condition.notify_all(),
            false => self.queue.condition.notify_one(),
        }
    }
}

// SAFETY: only the thread whose swap sets `is_locked` holds the lock, until `unlock` clears it.
unsafe impl lock_api::RawMutex for RawMutex {
    const INIT: Self = Self {
        is_locked: AtomicBool::new(false),
        starving_count: AtomicU32::new(0),
        queue: WaitQueue::new(),
    };

    type GuardMarker = lock_api::GuardNoSend;

    #[inline]
    fn lock(&self) {
        if !self.try_acquire(false) {
            self.lock_contended();
        }
    }

    #[inline]
    fn try_lock(&self) -> bool {
        self.try_acquire(false)
    }

    #[inline]
    unsafe fn unlock(&self) {
        self.is_locked.store(false, SeqCst);
        if self.queue.waiter_count.load(SeqCst) > 0 {
            self.wake_waiters();
        }
    }
}

/// A condition variable for a [`Mutex`]. A wait can end without a notification.
pub struct Condvar(WaitQueue);

impl Default for Condvar {
    fn default() -> Self {
        Self::new()
    }
}

impl Condvar {
    /// Creates one without waiters.
    pub const fn new() -> Self {
        Self(WaitQueue::new())
    }

    /// Wakes each thread that began its wait before the caller last locked the mutex.
    pub fn notify_all(&self) {
        if self.0.synchronize_waiters() {
            self.0.condition.notify_all();
        }
    }

    /// Unlocks `guard` until a notification.
    pub fn wait<T>(&self, guard: &mut MutexGuard<'_, T>) {
        self.wait_for(guard, Duration::MAX);
    }

    /// Like [`Self::wait`], for at most `timeout`.
    pub fn wait_for<T>(&self, guard: &mut MutexGuard<'_, T>, timeout: Duration) {
        let queue_guard = self.0.lock_mutex();
        self.0.waiter_count.fetch_add(1, SeqCst);
        MutexGuard::unlocked(guard, || {
            drop(self.0.condition.wait_timeout(queue_guard, timeout));
            self.0.waiter_count.fetch_sub(1, SeqCst);
        });
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    const THREAD_COUNT: usize = 8;

    #[test]
    fn mutex_excludes_and_wakes_all_threads() {
        let counter = Mutex::new(0);
        let increment_counter = || {
            for index in 0..20_000 {
                let mut guard = counter.lock();
                let value = std::hint::black_box(*guard);
                if index % 1000 == 0 {
                    thread::sleep(STARVATION_TIMEOUT);
                }
                *guard = value + 1;
            }
        };
        thread::scope(|scope| (0..THREAD_COUNT).for_each(|_| _ = scope.spawn(increment_counter)));
        assert_eq!(counter.into_inner(), THREAD_COUNT * 20_000);
    }

    #[test]
    fn starving_waiter_precedes_a_thread_that_locks_again() {
        let mutex = Mutex::new(false);
        // SAFETY: the raw mutex is not unlocked through this reference.
        let raw = unsafe { mutex.raw() };
        thread::scope(|scope| {
            let guard = mutex.lock();
            scope.spawn(|| *mutex.lock() = true);
            while raw.starving_count.load(Relaxed) == 0 {
                thread::sleep(STARVATION_TIMEOUT);
                raw.wake_waiters();
            }
            drop(guard);
            assert!(*mutex.lock());
        });
    }

    #[test]
    fn condvar_loses_no_notification() {
        let (turn, condition) = (&Mutex::new(0), &Condvar::new());
        let take_turns = |thread_index| {
            for _ in 0..100 {
                let mut guard = turn.lock();
                while *guard % THREAD_COUNT != thread_index {
                    condition.wait(&mut guard);
                }
                *guard += 1;
                drop(guard);
                condition.notify_all();
            }
        };
        thread::scope(|scope| {
            (0..THREAD_COUNT).for_each(|index| _ = scope.spawn(move || take_turns(index)));
        });
        condition.wait_for(&mut turn.lock(), STARVATION_TIMEOUT);
        assert_eq!(*turn.lock(), THREAD_COUNT * 100);
    }

    #[cfg(unix)]
    #[test]
    fn forked_child_waits_on_its_own_locks_beside_waiting_threads() {
        fn wait_on_new_locks() {
            let (mutex, conditions) = (Mutex::new(()), [const { Condvar::new() }; 256]);
            conditions.iter().for_each(|it| it.wait_for(&mut mutex.lock(), Duration::ZERO));
        }
        // SAFETY: the child makes no allocation, and `alarm` ends it if it hangs.
        let run_child = || unsafe {
            let (process_id, mut status) = (libc::fork(), -1);
            if process_id == 0 {
                libc::alarm(60);
                wait_on_new_locks();
                libc::_exit(0);
            }
            process_id > 0 && libc::waitpid(process_id, &mut status, 0) > 0 && status == 0
        };
        let is_done = AtomicBool::new(false);
        let is_successful = thread::scope(|scope| {
            for _ in 0..2 {
                scope.spawn(|| {
                    while !is_done.load(Relaxed) {
                        wait_on_new_locks();
                    }
                });
            }
            let is_successful = (0..50).all(|_| run_child());
            is_done.store(true, Relaxed);
            is_successful
        });
        assert!(is_successful);
    }
}
