//! Bounds the backlog of each volume, by deferring requests on their arrival. No I/O or clock.
//!
//! A request costs its number of writes, or 1 without any. A volume admits the cost that it serves in
//! a short time. A further request gets a *due time*, after those of all earlier deferred requests.
//! It then waits on its device, where it costs the node nothing. On a CPU-bound volume, a deferral
//! also gives the device a [`Quantum`]. See `journal/decisions/wake-admission.md`.
//!
//! Invariant: a deferred request is admitted when it returns at or after its due time. So it is
//! refused once, however long the backlog is, and no device starves.

use std::{collections::HashMap, ops::RangeInclusive, time::Duration};

use lazypage_core::limits::compute_retry_write_count;
use tokio::time::Instant;

use super::{
    due_times::DueTimes,
    queue::VolumeKey,
    volume_wakes::{VolumeWakes, WakeStatus},
};

/// A shorter wait in the node is cheaper for a device than the round trip of a refusal.
const TARGET_WAIT_SECONDS: f64 = 1.0;
/// A volume always admits this cost, since its requests may be waiting for storage or a reservation.
const MIN_ADMITTED_COST: f64 = 256.0;
/// The same two for the wakes of a CPU-bound volume. They also apply to its other requests once its
/// due times are [`MIN_OVERLOAD_DELAY`] ahead, since each longer wait costs progress frames.
const CPU_BOUND_WAIT_SECONDS: f64 = 0.25;
const MIN_CPU_BOUND_COST: f64 = 32.0;
/// A volume near its capacity has shorter delays, and early deferrals would overload it.
const MIN_OVERLOAD_DELAY: Duration = Duration::from_secs(2);
/// A volume is CPU-bound for this long after this many of its requests have waited for a permit.
const CPU_BOUND_DURATION: Duration = Duration::from_millis(500);
pub const MIN_CPU_BOUND_QUEUE_LENGTH: usize = 16;
/// Reads are deferred at this multiple of the limit, since devices must sync to resolve conflicts.
const READ_LIMIT_FACTOR: f64 = 2.0;
/// The reads of a [`Quantum`] are deferred at a multiple of the limit in this range, which doubles with
/// each deferral since the device's last write. So the device that has waited longest commits next.
const QUANTUM_READ_LIMIT_FACTORS: RangeInclusive<f64> = 2.0..=16.0;
const QUANTUM_WRITE_LIMIT_FACTOR: f64 = 8.0;
/// The cost of a [`Quantum`], and the last part of it, which only writes may use. So a device
/// commits what it has read before it waits again.
pub const QUANTUM_COST: usize = 12;
pub const QUANTUM_WRITE_COST: usize = 4;
const QUANTUM_LIFETIME: Duration = Duration::from_secs(30);
/// Quanta and wakes lengthen the queue of due times only up to this delay, so that it ends soon
/// after an overload.
const MAX_EXTENDED_DELAY: Duration = Duration::from_secs(8);
/// Deferred requests return at this share of the volume's rate. New ones fill the rest, which corrects
/// the errors of that estimate.
const DEFERRED_SHARE: f64 = 0.85;
/// With fewer admitted requests, none is deferred, and a volume's rate is its load, not its capacity.
const MIN_BUSY_COUNT: usize = 32;
/// The cost per second that is assumed until a volume has been busy.
const INITIAL_RATE: f64 = 1000.0;
/// The time constant of the mean rate.
const MEAN_SECONDS: f64 = 1.0;
/// A longer period was a pause of the process, and says nothing about a rate.
const MAX_PERIOD: Duration = Duration::from_millis(500);
/// Half of a client's default timeout. The rest of a longer backlog waits in the node.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(15);
/// Covers the rounding of `retry_after`, and a device's fast clock.
const EARLY_TOLERANCE: Duration = Duration::from_millis(50);
/// A volume's further devices get no quantum.
const MAX_QUANTUM_COUNT: usize = 1 << 14;

/// Identifies a write across its retries. Several reads can have the same key.
pub type RequestKey = u64;
/// The hash of a device's name.
pub type DeviceKey = u64;

/// Decides at which backlog a request is deferred.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArrivalKind {
    Write,
    /// A sync or a remote query.
    Read,
    /// A fetch that runs SQL. It is deferred only while its volume is CPU-bound.
    ScriptFetch,
    /// A fetch of listed pages. One query can need many in series, so it is deferred only with its wake.
    PageFetch,
}

/// A request that a busy volume may defer.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub kind: ArrivalKind,
    pub cost: usize,
    pub key: RequestKey,
    /// The key of the request that must be decided before this one.
    pub predecessor_key: Option<RequestKey>,
    /// `None` for remote SQL, whose requests do not depend on each other.
    pub device: Option<DeviceKey>,
    /// Whether no request of its connection has been served.
    pub is_first_request: bool,
}

/// The part of a volume's backlog in which a request counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Wake,
    /// It delays other requests only while the volume is CPU-bound.
    Fetch,
    Other,
}

/// The requests that a device may send after its due time, without waiting for another one.
/// A commit needs several dependent requests, and each deferral costs a request's decoding.
struct Quantum {
    start_time: Instant,
    remaining_cost: usize,
    /// The deferrals since the device has last written, or has used the reads of a quantum.
    deferral_count: u8,
    /// Whether a second request waits for `start_time`. A device has a write and a read under way.
    has_second_request: bool,
    /// Whether the device has asked for a reservation, during which all writers wait for its requests.
    is_urgent: bool,
}

impl Quantum {
    fn new(start_time: Instant, deferral_count: u8) -> Self {
        let (has_second_request, is_urgent) = (false, false);
        Self {
            start_time,
            remaining_cost: QUANTUM_COST,
            deferral_count,
            has_second_request,
            is_urgent,
        }
    }

    /// Charges `arrival`, and returns the multiple of the limit at which it is deferred, if it fits.
    fn charge_arrival(&mut self, arrival: Arrival) -> Option<f64> {
        let (min_factor, max_factor) = QUANTUM_READ_LIMIT_FACTORS.into_inner();
        let (reserved_cost, factor) = match arrival.kind {
            _ if self.is_urgent => (0, f64::INFINITY),
            ArrivalKind::Write => (0, QUANTUM_WRITE_LIMIT_FACTOR),
            _ => (
                QUANTUM_WRITE_COST,
                f64::from(self.deferral_count).exp2().clamp(min_factor, max_factor),
            ),
        };
        if self.remaining_cost < arrival.cost + reserved_cost {
            self.deferral_count = 0;
            return None;
        }
        self.remaining_cost -= arrival.cost;
        Some(factor)
    }
}

fn is_pending(due_time: Instant, now: Instant) -> bool {
    due_time > now + EARLY_TOLERANCE
}

struct VolumeLoad {
    /// The requests that are admitted and have not finished.
    admitted_count: usize,
    /// Their cost, by [`Class`].
    admitted_costs: [usize; 3],
    /// The cost that has been served in this period.
    served_cost: usize,
    /// Whether `admitted_count` has been below [`MIN_BUSY_COUNT`] in this period.
    was_idle: bool,
    /// The mean of the served cost per second, over the periods in which the volume was busy.
    rate: f64,
    /// The length of those periods, up to [`MEAN_SECONDS`]. The first ones replace [`INITIAL_RATE`].
    measured_seconds: f64,
    cpu_bound_end_time: Instant,
    due_times: DueTimes,
    latest_due_time: Instant,
    quanta: HashMap<DeviceKey, Quantum>,
    wakes: VolumeWakes,
}

impl VolumeLoad {
    fn new(now: Instant) -> Self {
        Self {
            admitted_count: 0,
            admitted_costs: [0; 3],
            served_cost: 0,
            was_idle: true,
            rate: INITIAL_RATE,
            measured_seconds: 0.0,
            cpu_bound_end_time: now,
            due_times: DueTimes::default(),
            latest_due_time: now,
            quanta: HashMap::new(),
            wakes: VolumeWakes::default(),
        }
    }

    fn is_busy(&self) -> bool {
        self.admitted_count >= MIN_BUSY_COUNT
    }

    /// Returns the backlog that the volume admits in `class`.
    fn compute_limit(&self, class: Class, now: Instant) -> f64 {
        let is_overloaded = self.latest_due_time > now + MIN_OVERLOAD_DELAY;
        match now < self.cpu_bound_end_time && (class == Class::Wake || is_overloaded) {
            true => (self.rate * CPU_BOUND_WAIT_SECONDS).max(MIN_CPU_BOUND_COST),
            false => (self.rate * TARGET_WAIT_SECONDS).max(MIN_ADMITTED_COST),
        }
    }

    /// Returns the admitted cost to which the limit applies.
    fn compute_backlog(&self, now: Instant) -> f64 {
        let [_, fetch_cost, other_cost] = self.admitted_costs;
        (other_cost + if now < self.cpu_bound_end_time { fetch_cost } else { 0 }) as f64
    }

    /// Returns the class in which `arrival` is admitted, or the time at which it is to return.
    fn decide_arrival(&mut self, arrival: Arrival, now: Instant) -> Result<Class, Instant> {
        // A write can only wait for its predecessor. An early read may be another one with that key.
        let own_key = (arrival.kind == ArrivalKind::Write).then_some(arrival.key);
        let keys = arrival.predecessor_key.into_iter().chain(own_key);
        let mut due_times = keys.filter_map(|key| self.due_times.find_earliest_time(key));
        if let Some(time) = due_times.find(|time| is_pending(*time, now)) {
            return Err(time);
        }
        let is_due = arrival.kind != ArrivalKind::PageFetch
            && self.due_times.take_time(arrival.key, now + EARLY_TOLERANCE);
        match self.decide_wake(arrival, now) {
            WakeStatus::Admitted => {
                self.extend_queue(arrival.cost, now);
                return Ok(Class::Wake);
            }
            WakeStatus::Refused(time) if arrival.is_first_request && !is_due => return Err(time),
            _ => {}
        }
        let (class, is_deferrable) = match arrival.kind {
            ArrivalKind::Write | ArrivalKind::Read => (Class::Other, true),
            ArrivalKind::ScriptFetch => (Class::Fetch, now < self.cpu_bound_end_time),
            ArrivalKind::PageFetch => (Class::Fetch, false),
        };
        if is_deferrable
            && !is_due
            && let Some(time) = self.assign_due_time(arrival, now)
        {
            self.due_times.insert_time(arrival.key, time, now);
            return Err(time);
        }
        let writer = arrival.device.filter(|_| arrival.kind == ArrivalKind::Write);
        if let Some(quantum) = writer.and_then(|device| self.quanta.get_mut(&device)) {
            quantum.deferral_count = 0;
        }
        Ok(class)
    }

    fn decide_wake(&mut self, arrival: Arrival, now: Instant) -> WakeStatus {
        let Some(device) = arrival.device else { return WakeStatus::Absent };
        if arrival.is_first_request && (self.is_busy() || now < self.latest_due_time) {
            self.wakes.start_wake(device, now);
        }
        let load =
            self.admitted_costs[Class::Wake as usize] as f64 / self.compute_limit(Class::Wake, now);
        self.wakes.admit_request(device, arrival.cost, load, now)
    }

    /// Returns the time at which `arrival` is to return, unless it is admitted.
    fn assign_due_time(&mut self, arrival: Arrival, now: Instant) -> Option<Instant> {
        let (limit, is_cpu_bound) =
            (self.compute_limit(Class::Other, now), now < self.cpu_bound_end_time);
        let backlog = self.compute_backlog(now);
        let device = arrival.device.filter(|_| is_cpu_bound);
        if let Some(quantum) = device.and_then(|device| self.quanta.get_mut(&device)) {
            let start_time = quantum.start_time;
            if !is_pending(start_time, now) {
                if quantum.charge_arrival(arrival).is_some_and(|factor| backlog < factor * limit) {
                    self.extend_queue(arrival.cost, now);
                    return None;
                }
            } else if backlog >= limit / 2.0
                && !std::mem::replace(&mut quantum.has_second_request, true)
            {
                self.extend_queue(arrival.cost, now);
                return Some(start_time);
            }
        }
        let factor = if arrival.kind == ArrivalKind::Read { READ_LIMIT_FACTOR } else { 1.0 };
        if backlog < factor * limit || !self.is_busy() {
            return None;
        }
        // The volume must still have work when the first deferred request returns.
        let drain_time = now + Duration::from_secs_f64((backlog - limit / 2.0) / self.rate);
        let delay = self.latest_due_time.max(drain_time) - now;
        let retry_cost = compute_retry_write_count(arrival.cost, delay);
        let next_time = self.latest_due_time + self.compute_spacing(retry_cost);
        self.latest_due_time = next_time.max(drain_time).min(now + MAX_RETRY_DELAY);
        if let Some(device) = device {
            let previous = self.quanta.get(&device);
            if previous.is_none_or(|quantum| !is_pending(quantum.start_time, now)) {
                let count = previous.map_or(0, |quantum| quantum.deferral_count).saturating_add(1);
                self.insert_quantum(device, Quantum::new(self.latest_due_time, count));
            }
        }
        Some(self.latest_due_time)
    }

    fn insert_quantum(&mut self, device: DeviceKey, quantum: Quantum) {
        if self.quanta.len() < MAX_QUANTUM_COUNT || self.quanta.contains_key(&device) {
            self.quanta.insert(device, quantum);
        }
    }

    /// Returns the interval of due times that `cost` occupies.
    fn compute_spacing(&self, cost: usize) -> Duration {
        Duration::from_secs_f64(cost as f64 / (DEFERRED_SHARE * self.rate))
    }

    /// Delays later due times by `cost`, which is admitted without a due time of its own.
    /// Below the limit it displaces no deferred request.
    fn extend_queue(&mut self, cost: usize, now: Instant) {
        if now < self.latest_due_time
            && self.compute_backlog(now) >= self.compute_limit(Class::Other, now)
        {
            let time = self.latest_due_time + self.compute_spacing(cost);
            self.latest_due_time = time.min(now + MAX_EXTENDED_DELAY).max(self.latest_due_time);
        }
    }

    fn finish_period(&mut self, elapsed: Duration, now: Instant) {
        let seconds = elapsed.as_secs_f64().max(f64::EPSILON);
        let (served_cost, is_idle) = (std::mem::take(&mut self.served_cost), !self.is_busy());
        let was_idle = std::mem::replace(&mut self.was_idle, is_idle);
        // During an election or a reservation nothing finishes, and the rate is the same afterwards.
        if !was_idle && served_cost > 0 && elapsed <= MAX_PERIOD {
            self.measured_seconds = (self.measured_seconds + seconds).min(MEAN_SECONDS);
            let weight = 1.0 - (-seconds / self.measured_seconds).exp();
            self.rate += (served_cost as f64 / seconds - self.rate) * weight;
        }
        self.due_times.remove_expired_times(now);
        self.quanta.retain(|_, quantum| now < quantum.start_time + QUANTUM_LIFETIME);
        self.wakes.remove_expired_wakes(now);
    }

    fn is_unused(&self) -> bool {
        self.admitted_count == 0 && self.due_times.is_empty() && self.wakes.is_empty()
    }
}

/// The hash maps are iterated only in ways that do not depend on their order.
#[derive(Default)]
pub struct VolumeLimiter {
    volumes: HashMap<VolumeKey, VolumeLoad>,
}

impl VolumeLimiter {
    /// Admits `arrival` until [`Self::finish_request`], or returns the delay before its retry.
    /// `queued_count` requests of `volume` wait for a permit of the scheduler.
    pub fn admit_request(
        &mut self,
        volume: VolumeKey,
        arrival: Arrival,
        queued_count: usize,
        now: Instant,
    ) -> Result<Class, Duration> {
        let load = self.volumes.entry(volume).or_insert_with(|| VolumeLoad::new(now));
        if queued_count >= MIN_CPU_BOUND_QUEUE_LENGTH {
            load.cpu_bound_end_time = now + CPU_BOUND_DURATION;
        }
        let class = load.decide_arrival(arrival, now).map_err(|time| time - now)?;
        load.admitted_count += 1;
        load.admitted_costs[class as usize] += arrival.cost;
        Ok(class)
    }

    /// Admits the next requests of `device`, which has asked for a reservation of `volume`.
    pub fn record_reservation(&mut self, volume: VolumeKey, device: DeviceKey, now: Instant) {
        if let Some(load) = self.volumes.get_mut(&volume) {
            load.insert_quantum(device, Quantum { is_urgent: true, ..Quantum::new(now, 0) });
        }
    }

    /// Ends one admitted request of `volume`. Only `served_cost` of its `cost` counts for the rate.
    pub fn finish_request(
        &mut self,
        volume: VolumeKey,
        class: Class,
        cost: usize,
        served_cost: usize,
    ) {
        let load = self.volumes.get_mut(&volume).expect("the request was admitted");
        load.admitted_count -= 1;
        load.admitted_costs[class as usize] -= cost;
        load.served_cost += served_cost;
        load.was_idle |= !load.is_busy();
        if load.is_unused() {
            self.volumes.remove(&volume);
        }
    }

    /// Ends a period of length `elapsed`, and updates the rates.
    pub fn finish_period(&mut self, elapsed: Duration, now: Instant) {
        self.volumes.retain(|_, load| {
            load.finish_period(elapsed, now);
            !load.is_unused()
        });
    }
}

#[cfg(test)]
mod tests;
