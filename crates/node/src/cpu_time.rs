//! Charges CPU time to shards, for the load balancer.
//!
//! A measured section is charged the CPU time of its thread, and that of the SQL workers whose
//! results it receives. Sections must not be nested.

use std::{
    cell::Cell,
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use lazypage_executor::read_thread_cpu_time;
use lazypage_shard::Shard;

thread_local! {
    /// The sum of the durations that this thread has passed to [`add_worker_time`].
    static WORKER_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Adds `duration`, which another process has spent, to the current section.
pub fn add_worker_time(duration: Duration) {
    WORKER_TIME.set(WORKER_TIME.get().saturating_add(duration));
}

fn read_total_time() -> Duration {
    read_thread_cpu_time().unwrap_or_default().saturating_add(WORKER_TIME.get())
}

/// Runs `work` as a section of `shard`.
pub fn charge_section<T>(shard: &Shard, work: impl FnOnce() -> T) -> T {
    let start_time = read_total_time();
    let output = work();
    shard.add_cpu_time(read_total_time().saturating_sub(start_time));
    output
}

pin_project_lite::pin_project! {
    /// The result of [`charge_future`].
    pub struct Charged<'a, Work> {
        shard: &'a Shard,
        #[pin]
        work: Work,
    }
}

/// Runs each poll of `work` as a section of `shard`.
pub fn charge_future<Work: Future>(shard: &Shard, work: Work) -> Charged<'_, Work> {
    Charged { shard, work }
}

impl<Work: Future> Future for Charged<'_, Work> {
    type Output = Work::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let fields = self.project();
        charge_section(fields.shard, || fields.work.poll(context))
    }
}
