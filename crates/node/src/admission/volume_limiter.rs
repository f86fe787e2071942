//! Bounds the backlog of each volume, by deferring requests on their arrival. No I/O or clock.
//!
//! A request costs its number of writes, or 1 without any. A volume admits the cost that it serves in
//! [`TARGET_WAIT_SECONDS`]. A further request gets a *due time*, after those of all earlier deferred
//! requests. It then waits on its device, where it costs the node nothing.
//!
//! Invariant: a deferred request is admitted when it returns at or after its due time. So it is
//! refused once, however long the backlog is, and no device starves.

use std::{collections::HashMap, time::Duration};

use lazypage_core::limits::compute_retry_write_count;
use tokio::time::Instant;

use super::queue::{RequestKind, VolumeKey};

/// A shorter wait in the node is cheaper for a device than the round trip of a refusal.
const TARGET_WAIT_SECONDS: f64 = 1.0;
/// A volume always admits this cost, since its requests may be waiting for storage or a reservation.
const MIN_ADMITTED_COST: f64 = 256.0;
/// Reads are deferred at this multiple of the limit, since devices must sync to resolve conflicts.
const READ_LIMIT_FACTOR: f64 = 2.0;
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
/// A device that returns at its next wake, this long after its due time, keeps its position.
const DEFERRAL_LIFETIME: Duration = Duration::from_secs(120);
/// A volume's further requests are refused without a due time.
const MAX_DEFERRED_COUNT: usize = 1 << 14;

/// Identifies a request across its retries.
pub type RequestKey = u64;

/// A request that a busy volume may defer.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub kind: RequestKind,
    pub cost: usize,
    pub key: RequestKey,
    /// The key of the request that must be decided before this one.
    pub predecessor_key: Option<RequestKey>,
}

struct VolumeLoad {
    /// The requests that are admitted and have not finished.
    admitted_count: usize,
    admitted_cost: usize,
    /// The cost of the requests that have finished in this period.
    finished_cost: usize,
    /// Whether `admitted_count` has been below [`MIN_BUSY_COUNT`] in this period.
    was_idle: bool,
    /// The mean of the finished cost per second, over the periods in which the volume was busy.
    rate: f64,
    due_times: HashMap<RequestKey, Instant>,
    latest_due_time: Instant,
}

impl VolumeLoad {
    fn new(now: Instant) -> Self {
        Self {
            admitted_count: 0,
            admitted_cost: 0,
            finished_cost: 0,
            was_idle: true,
            rate: INITIAL_RATE,
            due_times: HashMap::new(),
            latest_due_time: now,
        }
    }

    /// Returns the time at which `arrival` is to return, unless it is admitted.
    fn find_due_time(&mut self, arrival: Arrival, now: Instant) -> Option<Instant> {
        let is_pending = |time: &Instant| *time > now + EARLY_TOLERANCE;
        let get_due_time = |key| self.due_times.get(&key).copied();
        // It could only wait for its predecessor.
        if let Some(time) = arrival.predecessor_key.and_then(get_due_time).filter(is_pending) {
            return Some(time);
        }
        if let Some(time) = get_due_time(arrival.key) {
            return Some(time).filter(is_pending);
        }
        let limit = (self.rate * TARGET_WAIT_SECONDS).max(MIN_ADMITTED_COST);
        let factor = if arrival.kind == RequestKind::Read { READ_LIMIT_FACTOR } else { 1.0 };
        let admitted_cost = self.admitted_cost as f64;
        if admitted_cost < factor * limit || self.admitted_count < MIN_BUSY_COUNT {
            return None;
        }
        // The volume must still have work when the first deferred request returns.
        let drain_time = now + Duration::from_secs_f64((admitted_cost - limit / 2.0) / self.rate);
        let delay = self.latest_due_time.max(drain_time) - now;
        let retry_cost = compute_retry_write_count(arrival.cost, delay) as f64;
        let next_time = self.latest_due_time
            + Duration::from_secs_f64(retry_cost / (DEFERRED_SHARE * self.rate));
        self.latest_due_time = next_time.max(drain_time).min(now + MAX_RETRY_DELAY);
        if self.due_times.len() < MAX_DEFERRED_COUNT {
            self.due_times.insert(arrival.key, self.latest_due_time);
        }
        Some(self.latest_due_time)
    }

    fn is_unused(&self) -> bool {
        self.admitted_count == 0 && self.due_times.is_empty()
    }
}

/// The hash maps are iterated only in ways that do not depend on their order.
#[derive(Default)]
pub struct VolumeLimiter {
    volumes: HashMap<VolumeKey, VolumeLoad>,
}

impl VolumeLimiter {
    /// Admits `arrival` until [`Self::finish_request`], or returns the delay before its retry.
    pub fn admit_request(
        &mut self,
        volume: VolumeKey,
        arrival: Arrival,
        now: Instant,
    ) -> Result<(), Duration> {
        let load = self.volumes.entry(volume).or_insert_with(|| VolumeLoad::new(now));
        if let Some(due_time) = load.find_due_time(arrival, now) {
            return Err(due_time - now);
        }
        load.due_times.remove(&arrival.key);
        load.admitted_count += 1;
        load.admitted_cost += arrival.cost;
        Ok(())
    }

    /// Ends one admitted request of `volume`, which has `cost`.
    pub fn finish_request(&mut self, volume: VolumeKey, cost: usize) {
        let load = self.volumes.get_mut(&volume).expect("the request was admitted");
        load.admitted_count -= 1;
        load.admitted_cost -= cost;
        load.finished_cost += cost;
        load.was_idle |= load.admitted_count < MIN_BUSY_COUNT;
        if load.is_unused() {
            self.volumes.remove(&volume);
        }
    }

    /// Ends a period of length `elapsed`, and updates the rates.
    pub fn finish_period(&mut self, elapsed: Duration, now: Instant) {
        let seconds = elapsed.as_secs_f64().max(f64::EPSILON);
        self.volumes.retain(|_, load| {
            let finished_cost = std::mem::take(&mut load.finished_cost);
            let was_idle =
                std::mem::replace(&mut load.was_idle, load.admitted_count < MIN_BUSY_COUNT);
            // During an election or a reservation nothing finishes, and the rate is the same afterwards.
            if !was_idle && finished_cost > 0 && elapsed <= MAX_PERIOD {
                let weight = 1.0 - (-seconds / MEAN_SECONDS).exp();
                load.rate += (finished_cost as f64 / seconds - load.rate) * weight;
            }
            load.due_times.retain(|_, due_time| now < *due_time + DEFERRAL_LIFETIME);
            !load.is_unused()
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeSet, VecDeque};

    use super::*;
    use crate::admission::controller::PERIOD;

    const RUN_MS: u64 = 120_000;

    fn create_write(key: RequestKey, predecessor_key: Option<RequestKey>) -> Arrival {
        Arrival { kind: RequestKind::Write, cost: 1, key, predecessor_key }
    }

    /// Each of `device_count` devices always has another write. The volume serves one per `service_ms`.
    fn check_closed_loop(device_count: u64, service_ms: u64, round_trip_ms: u64) {
        let (mut limiter, origin) = (VolumeLimiter::default(), Instant::now());
        let mut arrivals = BTreeSet::from_iter((0..device_count).map(|device| (device, device)));
        let (mut queue, mut max_queue_length) = (VecDeque::new(), 0);
        let mut commit_counts = vec![0_u64; device_count as usize];
        let mut refused_keys = BTreeSet::new();
        for time_ms in 0..RUN_MS {
            let now = origin + Duration::from_millis(time_ms);
            while let Some(&(arrival_ms, device)) = arrivals.first()
                && arrival_ms <= time_ms
            {
                arrivals.pop_first();
                let key = commit_counts[device as usize] * device_count + device;
                match limiter.admit_request(0, create_write(key, None), now) {
                    Ok(()) => queue.push_back(device),
                    Err(delay) => {
                        assert!(refused_keys.insert(key), "write {key} was refused twice");
                        let delay_ms = delay.as_millis() as u64 * (100 + key % 11) / 100;
                        arrivals.insert((time_ms + round_trip_ms + delay_ms, device));
                    }
                }
            }
            if time_ms % service_ms == 0
                && let Some(device) = queue.pop_front()
            {
                limiter.finish_request(0, 1);
                commit_counts[device as usize] += 1;
                arrivals.insert((time_ms + round_trip_ms, device));
            }
            if time_ms % PERIOD.as_millis() as u64 == 0 {
                limiter.finish_period(PERIOD, now);
            }
            if time_ms > RUN_MS / 2 {
                max_queue_length = max_queue_length.max(queue.len() as u64);
            }
        }
        let scenario = format!("{device_count} devices, {service_ms} ms, {round_trip_ms} ms");
        let commit_count: u64 = commit_counts.iter().sum();
        assert!(
            100 * commit_count >= 99 * RUN_MS / service_ms,
            "{scenario}: {commit_count} commits"
        );
        let min_count = commit_counts.into_iter().min().unwrap();
        assert!(
            2 * min_count * device_count >= commit_count,
            "{scenario}: a device has {min_count}"
        );
        assert!(max_queue_length * service_ms <= 2000, "{scenario}: {max_queue_length} wait");
    }

    #[test]
    fn busy_volume_stays_busy_serves_all_devices_and_refuses_a_write_at_most_once() {
        for (device_count, service_ms) in [(900, 1), (900, 3), (3000, 1), (3000, 3), (9000, 1)] {
            for round_trip_ms in [1, 300, 600] {
                check_closed_loop(device_count, service_ms, round_trip_ms);
            }
        }
    }

    #[test]
    fn deferral_applies_to_early_retries_and_successors_but_not_to_reads_or_other_volumes() {
        let (mut limiter, now) = (VolumeLimiter::default(), Instant::now());
        let mut admit = |volume, arrival, time| limiter.admit_request(volume, arrival, time);
        let (key, delay) = (0..)
            .find_map(|key| Some((key, admit(0, create_write(key, None), now).err()?)))
            .unwrap();
        assert_eq!(admit(0, create_write(key, None), now + delay / 2), Err(delay / 2));
        assert_eq!(admit(0, create_write(key + 1, Some(key)), now), Err(delay));
        assert_eq!(admit(1, create_write(key + 2, None), now), Ok(()));
        let read = Arrival { kind: RequestKind::Read, ..create_write(key + 3, None) };
        assert_eq!(admit(0, read, now), Ok(()));
        assert_eq!(admit(0, create_write(key, None), now + delay), Ok(()));
        assert!(admit(0, create_write(key, None), now + delay).is_err());
    }

    #[test]
    fn request_counts_with_its_number_of_writes() {
        let count_admitted = |cost| {
            let (mut limiter, now) = (VolumeLimiter::default(), Instant::now());
            let arrivals = (0..2000).map(|key| Arrival { cost, ..create_write(key, None) });
            arrivals.flat_map(|arrival| limiter.admit_request(0, arrival, now)).count()
        };
        assert_eq!([1, 10, 200].map(count_admitted), [1000, 100, MIN_BUSY_COUNT]);
    }

    #[test]
    fn volume_is_forgotten_when_its_requests_have_finished_or_expired() {
        let (mut limiter, now) = (VolumeLimiter::default(), Instant::now());
        let results = (0..2000).map(|key| limiter.admit_request(0, create_write(key, None), now));
        (0..results.flatten().count()).for_each(|_| limiter.finish_request(0, 1));
        assert_eq!(limiter.volumes.len(), 1);
        limiter.finish_period(PERIOD, now + MAX_RETRY_DELAY + DEFERRAL_LIFETIME);
        assert!(limiter.volumes.is_empty());
    }
}
