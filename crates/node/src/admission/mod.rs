//! Admission control: the one place where a node sheds load.
//!
//! A saturated node refuses new wakes before their handshakes, and so can finish those that it has
//! admitted. A saturated volume does the same with its own wakes, and defers other requests when
//! they arrive. Admitted requests wait in a queue
//! that prefers writes and is fair between volumes. Once started, they run under their volume's
//! permits. This file only drives the [`Controller`] and the [`Scheduler`].
//!
//! Invariant: a request is refused for load only on its arrival, before any work.

use std::{sync::Arc, time::Duration};

use lazypage_core::{
    Error, Result,
    page::compute_checksum,
    wire::{Operation, VolumeRef, WriteRef},
};
use lazypage_transport::{batch::is_in_batch, server::HandshakeAttempt};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{Notify, oneshot},
    task::JoinSet,
    time::{Instant, sleep_until},
};

pub use self::scheduler::ScheduledRequest;
use self::{
    controller::{Controller, PERIOD},
    queue::{Entry, RequestKind, VolumeKey},
    scheduler::{Priority, Scheduler},
    volume_limiter::{Arrival, ArrivalKind, Class, DeviceKey},
    wake_limiter::WakeSource,
};

mod controller;
mod due_times;
mod queue;
mod scheduler;
mod volume_limiter;
mod volume_wakes;
mod wake_limiter;

/// The range of `retry_after`, in milliseconds, which spreads the retries.
const RETRY_AFTER_MS: std::ops::Range<u64> = 300..1500;
/// A socket drops datagrams before they have waited longer, however long it stays full.
const MAX_RECEIVE_DELAY: Duration = Duration::from_millis(600);

struct Shared {
    controller: Mutex<Controller<oneshot::Sender<()>>>,
    /// A request waits for a round.
    waiter_signal: Notify,
}

/// The admission control of one node.
pub struct Admission {
    shared: Arc<Shared>,
    scheduler: Scheduler,
    tasks: Mutex<JoinSet<()>>,
}

/// Counts a request in its volume's backlog until it is dropped.
pub struct BacklogGuard {
    shared: Arc<Shared>,
    volume: VolumeKey,
    class: Class,
    cost: usize,
    served_cost: usize,
}

impl BacklogGuard {
    /// Ends the request, and counts it as served, except for `undecided_count` of its writes.
    /// A request that is only dropped has failed or was cancelled, and does not raise its volume's rate.
    pub fn finish_request(mut self, undecided_count: usize) {
        self.served_cost = self.cost.saturating_sub(undecided_count);
    }
}

impl Drop for BacklogGuard {
    fn drop(&mut self) {
        let volumes = &mut self.shared.controller.lock().volumes;
        volumes.finish_request(self.volume, self.class, self.cost, self.served_cost);
    }
}

impl Admission {
    /// Controls the requests of the current runtime.
    pub fn start() -> Self {
        let controller = Mutex::new(Controller::new(Instant::now()));
        let shared = Arc::new(Shared { controller, waiter_signal: Notify::new() });
        let mut tasks = JoinSet::new();
        tasks.spawn(run_rounds(shared.clone()));
        tasks.spawn(run_periods(shared.clone()));
        // One volume can occupy every worker, also while a permit passes to another task.
        let scheduler = Scheduler::new(Handle::current().metrics().num_workers() + 1);
        Self { shared, scheduler, tasks: Mutex::new(tasks) }
    }

    /// Also counts the scheduling delay of `runtime` as queueing delay.
    pub fn watch_runtime(&self, runtime: &Handle) {
        let shared = self.shared.clone();
        let probe = async move {
            loop {
                wait_for_period(&shared).await;
            }
        };
        self.tasks.lock().spawn_on(probe, runtime);
    }

    /// Admits a device's handshake, or returns the delay before its next attempt.
    pub fn admit_handshake(&self, attempt: HandshakeAttempt) -> Result<(), Duration> {
        let mut controller = self.shared.controller.lock();
        controller.record_delay(attempt.receive_delay.min(MAX_RECEIVE_DELAY));
        controller.admit_wake(if attempt.is_retry {
            WakeSource::Retry
        } else {
            WakeSource::Handshake
        })
    }

    /// Admits a wake whose connection another node has accepted, or fails with `Overloaded`.
    pub fn admit_forwarded_wake(&self) -> Result<()> {
        let result = self.shared.controller.lock().admit_wake(WakeSource::Forward);
        result.map_err(|delay| Error::overloaded("the node admits no more wakes", delay))
    }

    /// Returns whether requests wait for this node's processors.
    pub fn is_saturated(&self) -> bool {
        self.shared.controller.lock().is_saturated()
    }

    /// Fails with `Overloaded` if the volume defers `operation`, which `device` has sent.
    pub fn admit_request(
        &self,
        volume: &VolumeRef,
        operation: &Operation,
        device: &str,
        is_first_request: bool,
    ) -> Result<Option<BacklogGuard>> {
        let (key, now) = (compute_volume_key(volume), Instant::now());
        let device = compute_checksum(device.as_bytes());
        if choose_priority(operation) == Some(Priority::Urgent) {
            self.shared.controller.lock().volumes.record_reservation(key, device, now);
        }
        let Some(arrival) = describe_arrival(operation, device, is_first_request) else {
            return Ok(None);
        };
        let queued_count = self.scheduler.count_queued(key);
        let result =
            self.shared.controller.lock().volumes.admit_request(key, arrival, queued_count, now);
        let class = result.map_err(|delay| {
            metrics::counter!("lazypage_deferred_requests_total").increment(1);
            let message = format!("volume {:?} has too many requests", volume.name);
            Error::overloaded(message, delay)
        })?;
        let (shared, cost) = (self.shared.clone(), arrival.cost);
        Ok(Some(BacklogGuard { shared, volume: key, class, cost, served_cost: 0 }))
    }

    /// Returns `None` if `operation` needs no permit, since it runs no SQL of a device.
    pub fn schedule_request(
        &self,
        volume: &VolumeRef,
        operation: &Operation,
        backlog_guard: Option<&BacklogGuard>,
    ) -> Option<ScheduledRequest<'_>> {
        let priority = match backlog_guard {
            Some(BacklogGuard { class: Class::Wake, .. }) => Priority::Wake,
            _ => choose_priority(operation)?,
        };
        Some(self.scheduler.register_request(compute_volume_key(volume), priority))
    }

    /// Returns `None` if `operation` may start at once. Otherwise the result completes when it may
    /// start, or fails with `Overloaded`. Dropping the result leaves the queue.
    pub fn request_turn(
        &self,
        volume: &VolumeRef,
        operation: &Operation,
    ) -> Option<impl Future<Output = Result<()>> + use<>> {
        let mut controller = self.shared.controller.lock();
        // A batch bounds its own time, and passes its excess to the runtime, whose rounds are counted.
        if (is_in_batch() && !controller.has_waiters()) || controller.try_start_request() {
            return None;
        }
        let (waiter, turn) = oneshot::channel();
        controller.queue_request(Entry {
            volume: compute_volume_key(volume),
            kind: classify_operation(operation),
            arrival_time: Instant::now(),
            waiter,
        });
        drop(controller);
        self.shared.waiter_signal.notify_one();
        let create_error = |_| create_overload_error("too many requests wait to start".into());
        Some(async move { turn.await.map_err(create_error) })
    }
}

fn compute_volume_key(volume: &VolumeRef) -> VolumeKey {
    compute_checksum(volume.name.as_bytes())
}

/// Returns `None` if `operation` runs no SQL of a device.
fn choose_priority(operation: &Operation) -> Option<Priority> {
    match operation {
        // All other writers wait for the holder of a reservation.
        Operation::Exchange(exchange) if exchange.ticket.is_some() => Some(Priority::Urgent),
        Operation::Exchange(_)
        | Operation::Query(_)
        | Operation::Execute(_)
        | Operation::Fetch { .. } => Some(Priority::Normal),
        _ => None,
    }
}

/// Returns `None` if `operation` is never deferred. The sequencer orders the requests of a reservation.
fn describe_arrival(
    operation: &Operation,
    device_key: DeviceKey,
    is_first_request: bool,
) -> Option<Arrival> {
    let create_arrival = |kind, key, device| {
        Some(Arrival { kind, cost: 1, key, predecessor_key: None, device, is_first_request })
    };
    let exchange = match operation {
        Operation::Exchange(exchange) if exchange.ticket.is_none() => exchange,
        Operation::Fetch { prefetch, .. } => {
            let kind = match prefetch.scripts.is_empty() && prefetch.prelude.is_empty() {
                true => ArrivalKind::PageFetch,
                false => ArrivalKind::ScriptFetch,
            };
            return create_arrival(kind, !device_key, Some(device_key));
        }
        Operation::Query(script) => {
            let key = device_key ^ compute_checksum(&script.compute_digest().0);
            return create_arrival(ArrivalKind::Read, key, None);
        }
        Operation::Execute(write) => {
            let key = compute_checksum(&write.transaction_id.0);
            return create_arrival(ArrivalKind::Write, key, None);
        }
        _ => return None,
    };
    let Some(first_write) = exchange.writes.first() else {
        return create_arrival(ArrivalKind::Read, device_key, Some(device_key));
    };
    let compute_key = |reference: WriteRef| compute_checksum(&reference.id.0);
    Some(Arrival {
        cost: exchange.writes.len(),
        predecessor_key: first_write.after.map(compute_key),
        ..create_arrival(ArrivalKind::Write, compute_key(first_write.reference), Some(device_key))?
    })
}

fn classify_operation(operation: &Operation) -> RequestKind {
    match operation {
        Operation::Exchange(exchange) if exchange.writes.is_empty() => RequestKind::Read,
        Operation::Fetch { .. }
        | Operation::Changes { .. }
        | Operation::WaitForChange(_)
        | Operation::Query(_) => RequestKind::Read,
        _ => RequestKind::Write,
    }
}

/// Returns an `Overloaded` error with a random delay, so that refused devices do not return together.
pub fn create_overload_error(reason: String) -> Error {
    let retry_after = Duration::from_millis(rand::random_range(RETRY_AFTER_MS));
    Error::overloaded(format!("the node is overloaded: {reason}"), retry_after)
}

/// Starts a round whenever requests wait and the runtime has run its other runnable tasks.
async fn run_rounds(shared: Arc<Shared>) {
    loop {
        shared.waiter_signal.notified().await;
        loop {
            tokio::task::yield_now().await;
            let start_request = |waiter: oneshot::Sender<()>| waiter.send(()).is_ok();
            if !shared.controller.lock().start_round(Instant::now(), start_request) {
                break;
            }
        }
    }
}

/// Sleeps for one period, and records how late the current runtime has ended the sleep.
async fn wait_for_period(shared: &Shared) {
    let end_time = Instant::now() + PERIOD;
    sleep_until(end_time).await;
    shared.controller.lock().record_delay(end_time.elapsed());
}

async fn run_periods(shared: Arc<Shared>) {
    loop {
        wait_for_period(&shared).await;
        let mut controller = shared.controller.lock();
        let delay = controller.finish_period(Instant::now());
        let (waiting_count, rate_limit) = (controller.count_waiting(), controller.get_rate_limit());
        let refused_count = controller.count_refused_wakes();
        drop(controller);
        metrics::counter!("lazypage_refused_connections_total").absolute(refused_count);
        // An alert needs the series before its first increment.
        metrics::counter!("lazypage_deferred_requests_total").increment(0);
        metrics::gauge!("lazypage_queueing_delay_seconds").set(delay);
        metrics::gauge!("lazypage_requests_waiting").set(waiting_count as f64);
        metrics::gauge!("lazypage_wake_rate_limit").set(rate_limit.unwrap_or(0.0));
    }
}

#[cfg(test)]
mod model_tests;
#[cfg(test)]
mod tests;
