//! A pool for blocking jobs that runs them on as few threads as it can.
//!
//! Each thread has its own stack, heap and compression contexts, which leave the processor's caches
//! while it is idle. So the most recently used thread is woken first, and only one at a time: it
//! wakes the next if jobs remain. `journal/node-runtime.md` has the measurements.
//!
//! Invariant: while a job is queued, a thread is waking, unless no more threads can be started.

use std::{
    collections::VecDeque,
    panic::{AssertUnwindSafe, catch_unwind},
    thread::{self, Thread},
    time::{Duration, Instant},
};

use parking_lot::{Mutex, MutexGuard};

/// Starts threads on demand. Its callers bound the number of queued jobs.
pub struct ThreadPool {
    thread_name: &'static str,
    max_thread_count: usize,
    idle_timeout: Duration,
    state: Mutex<State>,
}

struct State {
    jobs: VecDeque<Box<dyn FnOnce() + Send>>,
    /// Least recently used first. A thread is removed before it is woken.
    idle_threads: Vec<Thread>,
    thread_count: usize,
    /// Whether a thread was woken or started, and has not yet checked `jobs`.
    has_waking_thread: bool,
}

impl ThreadPool {
    /// Creates an empty pool, whose threads exit after `idle_timeout` without a job.
    pub const fn new(
        thread_name: &'static str,
        max_thread_count: usize,
        idle_timeout: Duration,
    ) -> Self {
        let state = State {
            jobs: VecDeque::new(),
            idle_threads: Vec::new(),
            thread_count: 0,
            has_waking_thread: false,
        };
        Self { thread_name, max_thread_count, idle_timeout, state: Mutex::new(state) }
    }

    /// Queues `job`. Jobs start in order, and a panic ends only its job.
    pub fn spawn_job(&'static self, job: impl FnOnce() + Send + 'static) {
        let job = Box::new(job);
        let mut state = self.state.lock();
        state.jobs.push_back(job);
        self.wake_thread(state);
    }

    /// Restores the invariant, and releases the lock.
    fn wake_thread(&'static self, mut state: MutexGuard<'_, State>) {
        if state.jobs.is_empty() || state.has_waking_thread {
            return;
        }
        if let Some(thread) = state.idle_threads.pop() {
            state.has_waking_thread = true;
            drop(state);
            thread.unpark();
        } else if state.thread_count < self.max_thread_count {
            let name = self.thread_name;
            match thread::Builder::new().name(name.into()).spawn(|| self.run_thread()) {
                Ok(_) => {
                    state.thread_count += 1;
                    state.has_waking_thread = true;
                }
                Err(error) => {
                    assert!(state.thread_count > 0, "cannot start any {name} thread: {error}");
                    tracing::warn!(name, %error, "cannot start another thread");
                }
            }
        }
    }

    fn run_thread(&'static self) {
        let mut state = self.state.lock();
        loop {
            state.has_waking_thread = false;
            while let Some(job) = state.jobs.pop_front() {
                self.wake_thread(state);
                // The panic hook has reported a failure.
                let _ = catch_unwind(AssertUnwindSafe(job));
                state = self.state.lock();
            }
            if !self.wait_until_woken(&mut state) {
                state.thread_count -= 1;
                return;
            }
        }
    }

    /// Returns false after `idle_timeout`.
    fn wait_until_woken(&self, state: &mut MutexGuard<'_, State>) -> bool {
        let (id, deadline) = (thread::current().id(), Instant::now() + self.idle_timeout);
        state.idle_threads.push(thread::current());
        while let Some(index) = state.idle_threads.iter().rposition(|thread| thread.id() == id) {
            let Some(timeout) = deadline.checked_duration_since(Instant::now()) else {
                state.idle_threads.remove(index);
                return false;
            };
            MutexGuard::unlocked(state, || thread::park_timeout(timeout));
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Barrier, mpsc};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    fn wait_until(pool: &ThreadPool, condition: impl Fn(&State) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        while !condition(&pool.state.lock()) {
            assert!(Instant::now() < deadline, "the condition is false after {TIMEOUT:?}");
            thread::sleep(Duration::from_millis(1));
        }
    }

    /// Runs `job_count` jobs, none of which ends before all have started.
    fn run_concurrent_jobs(pool: &'static ThreadPool, job_count: usize) -> Vec<thread::ThreadId> {
        let (barrier, (sender, receiver)) = (Arc::new(Barrier::new(job_count)), mpsc::channel());
        for _ in 0..job_count {
            let (barrier, sender) = (barrier.clone(), sender.clone());
            pool.spawn_job(move || {
                barrier.wait();
                sender.send(thread::current().id()).unwrap();
            });
        }
        (0..job_count).map(|_| receiver.recv_timeout(TIMEOUT).unwrap()).collect()
    }

    #[test]
    fn sequential_jobs_reuse_one_thread() {
        static POOL: ThreadPool = ThreadPool::new("test", 8, TIMEOUT);
        run_concurrent_jobs(&POOL, 8);
        let run_one_job = || {
            wait_until(&POOL, |state| state.idle_threads.len() == 8);
            run_concurrent_jobs(&POOL, 1)
        };
        assert_eq!(run_one_job(), run_one_job());
    }

    #[test]
    fn blocked_jobs_get_a_thread_each_while_idle_threads_exit() {
        static POOL: ThreadPool = ThreadPool::new("test", 8, Duration::from_micros(50));
        for job_count in (1..=8).cycle().take(200) {
            run_concurrent_jobs(&POOL, job_count);
        }
        wait_until(&POOL, |state| state.thread_count == 0);
    }

    #[test]
    fn job_above_the_thread_limit_waits_and_runs_after_a_panic() {
        static POOL: ThreadPool = ThreadPool::new("test", 1, TIMEOUT);
        let (panic_sender, panic_receiver) = mpsc::channel::<()>();
        let (sender, receiver) = mpsc::channel();
        POOL.spawn_job(move || panic_receiver.recv().unwrap());
        POOL.spawn_job(move || sender.send(()).unwrap());
        wait_until(&POOL, |state| state.jobs.len() == 1);
        assert_eq!(POOL.state.lock().thread_count, 1);
        drop(panic_sender);
        receiver.recv_timeout(TIMEOUT).unwrap();
    }
}
