use std::collections::{BTreeSet, VecDeque};

use super::*;
use crate::admission::{
    controller::PERIOD,
    due_times::DEFERRAL_LIFETIME,
    volume_wakes::{MAX_WAKE_COST, MIN_WAKE_INTERVAL},
};

const RUN_MS: u64 = 120_000;

fn create_write(key: RequestKey, predecessor_key: Option<RequestKey>) -> Arrival {
    let (device, is_first_request) = (None, false);
    Arrival { kind: ArrivalKind::Write, cost: 1, key, predecessor_key, device, is_first_request }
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
            match limiter.admit_request(0, create_write(key, None), 0, now) {
                Ok(_) => queue.push_back(device),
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
            limiter.finish_request(0, Class::Other, 1, 1);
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
    assert!(100 * commit_count >= 99 * RUN_MS / service_ms, "{scenario}: {commit_count} commits");
    let min_count = commit_counts.into_iter().min().unwrap();
    assert!(2 * min_count * device_count >= commit_count, "{scenario}: a device has {min_count}");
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
    let mut admit =
        |volume, arrival, time| limiter.admit_request(volume, arrival, 0, time).map(drop);
    let (key, delay) =
        (0..).find_map(|key| Some((key, admit(0, create_write(key, None), now).err()?))).unwrap();
    assert_eq!(admit(0, create_write(key, None), now + delay / 2), Err(delay / 2));
    assert_eq!(admit(0, create_write(key + 1, Some(key)), now), Err(delay));
    assert_eq!(admit(1, create_write(key + 2, None), now), Ok(()));
    let read = Arrival { kind: ArrivalKind::Read, ..create_write(key + 3, None) };
    assert_eq!(admit(0, read, now), Ok(()));
    assert_eq!(admit(0, create_write(key, None), now + delay), Ok(()));
    assert!(admit(0, create_write(key, None), now + delay).is_err());
}

#[test]
fn deferred_write_is_admitted_beside_abandoned_requests() {
    for abandoned_per_second in [200, 3000] {
        let origin = Instant::now();
        let mut limiter = create_backlog(1000, origin);
        let (mut keys, mut probes) = (0.., VecDeque::new());
        for now in (0..150).map(|seconds| origin + Duration::from_secs(seconds)) {
            while let Some((key, _)) = probes.pop_front_if(|(_, due_time)| *due_time < now) {
                assert!(limiter.admit_request(0, create_write(key, None), 0, now).is_ok());
            }
            for (index, key) in (0..=abandoned_per_second).zip(&mut keys) {
                let delay = limiter.admit_request(0, create_write(key, None), 0, now).unwrap_err();
                probes.extend((index == 0).then_some((key, now + delay)));
            }
            limiter.finish_period(PERIOD, now);
        }
    }
}

#[test]
fn request_counts_with_its_number_of_writes() {
    let count_admitted = |cost| {
        let (mut limiter, now) = (VolumeLimiter::default(), Instant::now());
        let arrivals = (0..2000).map(|key| Arrival { cost, ..create_write(key, None) });
        arrivals.flat_map(|arrival| limiter.admit_request(0, arrival, 0, now)).count()
    };
    assert_eq!([1, 10, 200].map(count_admitted), [1000, 100, MIN_BUSY_COUNT]);
}

#[test]
fn volume_is_forgotten_when_its_requests_have_finished_or_expired() {
    let (mut limiter, now) = (VolumeLimiter::default(), Instant::now());
    let results = (0..2000).map(|key| limiter.admit_request(0, create_write(key, None), 0, now));
    (0..results.flatten().count()).for_each(|_| limiter.finish_request(0, Class::Other, 1, 1));
    assert_eq!(limiter.volumes.len(), 1);
    limiter.finish_period(PERIOD, now + MAX_RETRY_DELAY + DEFERRAL_LIFETIME);
    assert!(limiter.volumes.is_empty());
}

/// Admits writes of remote SQL to volume 0 until its backlog has `cost`.
fn create_backlog(cost: usize, now: Instant) -> VolumeLimiter {
    let mut limiter = VolumeLimiter::default();
    for key in 0..cost as u64 {
        limiter.admit_request(0, create_write(!key, None), 0, now).unwrap();
    }
    limiter
}

fn create_request(kind: ArrivalKind, key: RequestKey, device: DeviceKey) -> Arrival {
    Arrival { kind, device: Some(device), ..create_write(key, None) }
}

#[test]
fn failed_requests_do_not_raise_the_rate() {
    let (mut now, served_count) = (Instant::now(), 5);
    let mut limiter = create_backlog(100, now);
    for _ in 0..100 {
        for index in 0..10 * served_count {
            let class = limiter.admit_request(0, create_write(index, None), 0, now).unwrap();
            limiter.finish_request(0, class, 1, usize::from(index < served_count));
        }
        now += PERIOD;
        limiter.finish_period(PERIOD, now);
    }
    let expected_rate = served_count as f64 / PERIOD.as_secs_f64();
    assert!((limiter.volumes[&0].rate / expected_rate - 1.0).abs() < 0.01);
}

#[test]
fn each_deferred_read_of_one_key_has_its_own_due_time() {
    let now = Instant::now();
    let mut limiter = create_backlog(1000, now);
    let read = Arrival { kind: ArrivalKind::Read, ..create_write(0, None) };
    let mut admit = |time| limiter.admit_request(0, read, 0, time);
    let delays = Vec::from_iter((0..1500).filter_map(|_| admit(now).err()));
    assert!(delays.len() == 500 && delays.is_sorted_by(|first, second| first < second));
    delays.iter().for_each(|delay| assert_eq!(admit(now + *delay), Ok(Class::Other)));
    assert!(admit(now + delays[499]).is_err());
}

#[test]
fn only_script_fetches_of_a_cpu_bound_volume_are_deferred() {
    for kind in [ArrivalKind::ScriptFetch, ArrivalKind::PageFetch] {
        for (queued_count, has_reservation) in [(0, false), (100, false), (100, true)] {
            let now = Instant::now();
            let mut limiter = create_backlog(1000, now);
            if has_reservation {
                limiter.record_reservation(0, 1, now);
            }
            let result = limiter.admit_request(0, create_request(kind, 0, 1), queued_count, now);
            let expected = kind == ArrivalKind::ScriptFetch && queued_count > 0 && !has_reservation;
            assert_eq!(result.is_err(), expected, "{kind:?}, {queued_count}, {has_reservation}");
        }
    }
}

#[test]
fn cpu_bound_volume_has_the_lower_limit_only_while_its_due_times_are_far_ahead() {
    for (delay, expected) in [(MIN_OVERLOAD_DELAY / 2, true), (2 * MIN_OVERLOAD_DELAY, false)] {
        let now = Instant::now();
        let mut limiter = create_backlog(500, now);
        limiter.volumes.get_mut(&0).unwrap().latest_due_time = now + delay;
        let result =
            limiter.admit_request(0, create_write(0, None), MIN_CPU_BOUND_QUEUE_LENGTH, now);
        assert_eq!(result.is_ok(), expected, "{delay:?}");
    }
}

#[test]
fn fetches_that_wait_for_storage_defer_no_write() {
    let (mut limiter, now) = (VolumeLimiter::default(), Instant::now());
    for device in 0..5000 {
        let fetch = create_request(ArrivalKind::ScriptFetch, device, device);
        assert_eq!(limiter.admit_request(0, fetch, 0, now), Ok(Class::Fetch));
    }
    assert_eq!(limiter.admit_request(0, create_write(5000, None), 0, now), Ok(Class::Other));
}

#[test]
fn due_time_starts_a_quantum_that_ends_with_writes() {
    let now = Instant::now();
    let mut limiter = create_backlog(300, now);
    limiter.volumes.get_mut(&0).unwrap().latest_due_time = now + 2 * MIN_OVERLOAD_DELAY;
    let mut admit = |kind, key, time| {
        limiter.admit_request(0, create_request(kind, key, 1), MIN_CPU_BOUND_QUEUE_LENGTH, time)
    };
    let delay = admit(ArrivalKind::Write, 0, now).unwrap_err();
    assert_eq!(admit(ArrivalKind::ScriptFetch, 1, now), Err(delay));
    let kinds = [(ArrivalKind::Write, 1), (ArrivalKind::ScriptFetch, 1)].into_iter().chain([
        (ArrivalKind::ScriptFetch, QUANTUM_COST - QUANTUM_WRITE_COST),
        (ArrivalKind::Write, QUANTUM_WRITE_COST),
    ]);
    for (key, kind) in (0..).zip(kinds.flat_map(|(kind, count)| vec![kind; count])) {
        assert!(admit(kind, key, now + delay).is_ok(), "request {key}");
    }
    assert_eq!(limiter.volumes[&0].quanta[&1].remaining_cost, 0);
}

#[test]
fn quantum_admits_reads_at_a_higher_backlog_after_each_deferral() {
    let (mut now, mut admitted_counts) = (Instant::now(), Vec::new());
    // Six times the limit of a CPU-bound volume.
    let mut limiter = create_backlog(1000, now);
    limiter.volumes.get_mut(&0).unwrap().admitted_costs[Class::Fetch as usize] = 500;
    for _ in 0..5 {
        limiter.volumes.get_mut(&0).unwrap().latest_due_time = now + 2 * MIN_OVERLOAD_DELAY;
        let fetch = create_request(ArrivalKind::ScriptFetch, 0, 1);
        let results =
            (0..).map(|_| limiter.admit_request(0, fetch, MIN_CPU_BOUND_QUEUE_LENGTH, now));
        let (count, delay) =
            results.enumerate().find_map(|(index, it)| Some((index, it.err()?))).unwrap();
        admitted_counts.push(count);
        now += delay;
    }
    assert_eq!(admitted_counts, [0, 1, 1, 1 + QUANTUM_COST - QUANTUM_WRITE_COST, 1]);
}

#[test]
fn reconnecting_renews_a_wake_only_after_its_interval() {
    let (mut now, mut wake_cost) = (Instant::now(), 0);
    let mut limiter = create_backlog(1000, now);
    for key in 0..(3 * MIN_WAKE_INTERVAL).div_duration_f64(PERIOD) as u64 {
        let request = create_request(ArrivalKind::Write, key, 1);
        let result =
            limiter.admit_request(0, Arrival { is_first_request: true, ..request }, 0, now);
        wake_cost += usize::from(result == Ok(Class::Wake));
        result.into_iter().for_each(|class| limiter.finish_request(0, class, 1, 0));
        now += PERIOD;
        limiter.finish_period(PERIOD, now);
    }
    assert_eq!(wake_cost, 3 * MAX_WAKE_COST);
}

/// A device of [`simulate_wakes`]. It alternates between a fetch and a write.
struct ModelDevice {
    /// `None` if it stays awake.
    sleep_ms: Option<u64>,
    served_count: u64,
    is_connected: bool,
}

/// The devices that stay awake, and the requests of a wake, which lasts for 10 s.
const AWAKE_COUNT: u64 = 1000;
const WAKE_REQUEST_COUNT: u64 = 8;
const SERVICE_MS: u64 = 2;

/// Runs a CPU-bound volume with the scheduler's order, where a device wakes every `wake_interval_ms`.
fn simulate_wakes(wake_interval_ms: u64, round_trip_ms: u64) -> Vec<ModelDevice> {
    let (mut limiter, origin) = (VolumeLimiter::default(), Instant::now());
    let awake = (0..AWAKE_COUNT).map(|index| (5 * index, None));
    let wake_times = (20_000..RUN_MS - 10_000).step_by(wake_interval_ms as usize);
    let starts = awake.chain(wake_times.map(|time_ms| (time_ms, Some(time_ms + 10_000))));
    let (mut arrivals, mut devices) = (BTreeSet::new(), Vec::new());
    for (index, (start_ms, sleep_ms)) in starts.enumerate() {
        arrivals.insert((start_ms, index));
        devices.push(ModelDevice { sleep_ms, served_count: 0, is_connected: false });
    }
    let [mut wake_queue, mut other_queue] = [VecDeque::new(), VecDeque::new()];
    for time_ms in 0..RUN_MS {
        let now = origin + Duration::from_millis(time_ms);
        while arrivals.first().is_some_and(|(arrival_ms, _)| *arrival_ms <= time_ms) {
            let (_, index) = arrivals.pop_first().unwrap();
            let ModelDevice { sleep_ms, served_count, is_connected } = devices[index];
            if sleep_ms.is_some_and(|it| it <= time_ms || served_count == WAKE_REQUEST_COUNT) {
                continue;
            }
            let kind = [ArrivalKind::ScriptFetch, ArrivalKind::Write][served_count as usize % 2];
            let request = create_request(kind, served_count << 32 | index as u64, index as u64);
            let arrival = Arrival { is_first_request: !is_connected, ..request };
            match limiter.admit_request(0, arrival, wake_queue.len() + other_queue.len(), now) {
                Ok(Class::Wake) => wake_queue.push_back((index, Class::Wake)),
                Ok(class) => other_queue.push_back((index, class)),
                Err(delay) => {
                    arrivals.insert((time_ms + round_trip_ms + delay.as_millis() as u64, index));
                }
            }
        }
        let [first, second] = match time_ms / SERVICE_MS % 4 {
            0 => [&mut other_queue, &mut wake_queue],
            _ => [&mut wake_queue, &mut other_queue],
        };
        if time_ms % SERVICE_MS == 0
            && let Some((index, class)) = first.pop_front().or_else(|| second.pop_front())
        {
            limiter.finish_request(0, class, 1, 1);
            devices[index].served_count += 1;
            devices[index].is_connected = true;
            arrivals.insert((time_ms + round_trip_ms, index));
        }
        if time_ms % PERIOD.as_millis() as u64 == 0 {
            limiter.finish_period(PERIOD, now);
        }
    }
    devices
}

#[test]
fn wakes_finish_up_to_their_share_and_starve_no_device_that_stays_awake() {
    // Wakes offer from a sixth to four times the volume's capacity.
    for wake_interval_ms in [100, 32, 16, 4] {
        for round_trip_ms in [1, 300, 600] {
            let scenario = format!("a wake every {wake_interval_ms} ms, {round_trip_ms} ms");
            let devices = simulate_wakes(wake_interval_ms, round_trip_ms);
            let (awake, wakes) = devices.split_at(AWAKE_COUNT as usize);
            let finished_count =
                wakes.iter().filter(|it| it.served_count == WAKE_REQUEST_COUNT).count() as u64;
            // That many use 60% of the volume's time while wakes arrive.
            let share_count = (RUN_MS - 30_000) / SERVICE_MS / WAKE_REQUEST_COUNT * 6 / 10;
            let expected_count = share_count.min(wakes.len() as u64);
            assert!(finished_count >= expected_count, "{scenario}: {finished_count} wakes");
            let min_count = awake.iter().map(|device| device.served_count).min().unwrap();
            assert!(min_count >= RUN_MS / 20_000, "{scenario}: a device has {min_count}");
            let served_count: u64 = devices.iter().map(|device| device.served_count).sum();
            assert!(100 * served_count >= 95 * RUN_MS / SERVICE_MS, "{scenario}: {served_count}");
        }
    }
}
