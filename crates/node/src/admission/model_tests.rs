//! Runs the controller against a model of one node and its waking devices.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::Instant;

use super::{
    controller::{Controller, PERIOD},
    queue::{Entry, RequestKind},
    wake_limiter::WakeSource,
};

/// The requests of a wake, one after another, with the share of its CPU time that each takes.
const REQUESTS: [(RequestKind, f64); 3] =
    [(RequestKind::Read, 0.35), (RequestKind::Read, 0.1), (RequestKind::Write, 0.55)];
/// The CPU time of a refusal, as a share of that of a wake.
const REFUSAL_COST: f64 = 0.005;
/// The longest delay that a client chooses after a refusal.
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(9);
const AWAKE_SECONDS: f64 = 10.0;
const BURST_SECONDS: std::ops::Range<f64> = 10.0..40.0;
/// A hypervisor withholds three of eight cores.
const SLOWDOWN_SPEED: f64 = 0.625;
const SLOWDOWN_INTERVAL_SECONDS: f64 = 15.0;
const END_SECONDS: f64 = 65.0;

#[derive(Clone, Copy, Debug)]
struct Scenario {
    /// The wakes per second that the node can serve.
    capacity: f64,
    /// The offered load as a multiple of `capacity`: outside the burst, and in it.
    base_load: f64,
    burst_load: f64,
    round_trip_seconds: f64,
    /// The machine stops for this long at the start of the burst.
    stall_seconds: f64,
    /// The machine has [`SLOWDOWN_SPEED`] for this long in every [`SLOWDOWN_INTERVAL_SECONDS`].
    slowdown_seconds: f64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Connect { wake_index: usize, previous_delay: Duration },
    Request { wake_index: usize, request_index: usize },
}

struct Wake {
    start_seconds: f64,
    was_refused: bool,
    end_seconds: Option<f64>,
}

fn run_model(scenario: Scenario) -> Vec<Wake> {
    let Scenario { capacity, round_trip_seconds, .. } = scenario;
    let (mut random, origin) = (StdRng::seed_from_u64(1), Instant::now());
    let get_instant = |seconds| origin + Duration::from_secs_f64(seconds);
    let (mut wakes, mut events, mut seconds) = (Vec::new(), BinaryHeap::new(), 0.0);
    while seconds < END_SECONDS - AWAKE_SECONDS {
        let event = Event::Connect { wake_index: wakes.len(), previous_delay: Duration::ZERO };
        events.push(Reverse((get_instant(seconds), event)));
        let start_seconds = seconds;
        wakes.push(Wake { start_seconds, was_refused: false, end_seconds: None });
        let is_burst = BURST_SECONDS.contains(&seconds);
        let load = if is_burst { scenario.burst_load } else { scenario.base_load };
        seconds -= (1.0 - random.random::<f64>()).ln() / (load * capacity);
    }
    let (mut controller, mut started) = (Controller::new(origin), Vec::new());
    let (mut seconds, mut period_end, mut stall_seconds) = (0.0, origin, scenario.stall_seconds);
    while seconds < END_SECONDS {
        let now = get_instant(seconds);
        while let Some(&Reverse((time, event))) = events.peek()
            && time <= now
        {
            events.pop();
            match event {
                Event::Connect { wake_index, previous_delay } => {
                    let wake = &mut wakes[wake_index];
                    if seconds > wake.start_seconds + AWAKE_SECONDS {
                        continue;
                    }
                    let is_retry = !previous_delay.is_zero() && previous_delay < MAX_REFUSAL_DELAY;
                    let source = if is_retry { WakeSource::Retry } else { WakeSource::Handshake };
                    let (delay, event) = match controller.admit_wake(source) {
                        Ok(()) => (0.0, Event::Request { wake_index, request_index: 0 }),
                        Err(delay) => {
                            wake.was_refused = true;
                            seconds += REFUSAL_COST / capacity;
                            let delay = delay.max(3 * previous_delay).min(MAX_REFUSAL_DELAY);
                            let factor =
                                random.random_range(0.8..1.2) * random.random_range(1.0..1.125);
                            let event = Event::Connect { wake_index, previous_delay: delay };
                            (delay.as_secs_f64() * factor, event)
                        }
                    };
                    events
                        .push(Reverse((get_instant(seconds + round_trip_seconds + delay), event)));
                }
                Event::Request { wake_index, request_index } => {
                    let (waiter, kind) = ((wake_index, request_index), REQUESTS[request_index].0);
                    if controller.try_start_request() {
                        started.push(waiter);
                    } else {
                        let volume = wake_index as u64 % 100;
                        controller.queue_request(Entry { volume, kind, arrival_time: now, waiter });
                    }
                }
            }
        }
        if now >= period_end {
            controller.record_delay(now - period_end);
            controller.finish_period(now);
            period_end = now + PERIOD;
        }
        seconds += if started.is_empty() { 0.001 } else { 0.0 };
        if seconds >= BURST_SECONDS.start {
            seconds += std::mem::take(&mut stall_seconds);
        }
        for (wake_index, request_index) in started.drain(..) {
            let is_slow = seconds % SLOWDOWN_INTERVAL_SECONDS < scenario.slowdown_seconds;
            let speed = if is_slow { SLOWDOWN_SPEED } else { 1.0 };
            seconds += REQUESTS[request_index].1 / (speed * capacity);
            if request_index + 1 < REQUESTS.len() {
                let event = Event::Request { wake_index, request_index: request_index + 1 };
                events.push(Reverse((get_instant(seconds + round_trip_seconds), event)));
            } else if seconds <= wakes[wake_index].start_seconds + AWAKE_SECONDS {
                wakes[wake_index].end_seconds = Some(seconds);
            }
        }
        controller.start_round(get_instant(seconds), |waiter| {
            started.push(waiter);
            true
        });
    }
    wakes
}

fn list_scenarios(base_load: f64, burst_load: f64) -> impl Iterator<Item = Scenario> {
    let create_scenario = move |(capacity, round_trip_seconds)| Scenario {
        capacity,
        base_load,
        burst_load,
        round_trip_seconds,
        stall_seconds: 0.0,
        slowdown_seconds: 0.0,
    };
    [(100.0, 0.3), (400.0, 0.3), (400.0, 0.001), (400.0, 0.6)].into_iter().map(create_scenario)
}

/// Each load of a burst, with the share of the capacity that must complete during it.
const BURSTS: [(f64, f64); 3] = [(1.5, 0.9), (3.0, 0.85), (10.0, 0.7)];

fn check_goodput(scenario: Scenario, wakes: &[Wake], min_goodput: f64) {
    let window = BURST_SECONDS.start + 3.0..BURST_SECONDS.end;
    let end_times = wakes.iter().filter_map(|wake| wake.end_seconds);
    let goodput = end_times.filter(|seconds| window.contains(seconds)).count() as f64
        / (scenario.capacity * (window.end - window.start));
    assert!(goodput >= min_goodput, "{scenario:?}: goodput {goodput}");
}

fn check_recovery(scenario: Scenario, wakes: &[Wake]) {
    let max_seconds = 3.0 * scenario.round_trip_seconds + 0.5;
    for wake in wakes.iter().filter(|it| it.start_seconds > BURST_SECONDS.end + 10.0) {
        let seconds = wake.end_seconds.map(|end| end - wake.start_seconds);
        assert!(
            seconds.is_some_and(|it| it < max_seconds),
            "slow wake in {scenario:?}: {seconds:?}"
        );
    }
}

#[test]
fn goodput_stays_near_capacity_under_overload_and_the_node_recovers() {
    for base_load in [0.05, 0.5, 0.7] {
        for (burst_load, min_goodput) in BURSTS {
            for scenario in list_scenarios(base_load, burst_load) {
                let wakes = run_model(scenario);
                check_goodput(scenario, &wakes, min_goodput);
                check_recovery(scenario, &wakes);
            }
        }
    }
}

#[test]
fn load_below_capacity_is_never_refused_even_after_a_stall() {
    for stall_seconds in [0.0, 0.3] {
        for scenario in list_scenarios(0.1, 0.8).chain(list_scenarios(0.6, 0.6)) {
            let wakes = run_model(Scenario { stall_seconds, ..scenario });
            let is_served = |wake: &Wake| !wake.was_refused && wake.end_seconds.is_some();
            assert!(wakes.iter().all(is_served), "{scenario:?}, stall of {stall_seconds} s");
        }
    }
}

#[test]
fn wakes_finish_although_the_machine_is_often_slower_than_their_load() {
    for (load, slowdown_seconds) in [(0.8, 5.0), (0.9, 2.0), (0.9, 3.0)] {
        for scenario in list_scenarios(load, load) {
            let scenario = Scenario { slowdown_seconds, ..scenario };
            let wakes = run_model(scenario);
            let failed_count = wakes.iter().filter(|wake| wake.end_seconds.is_none()).count();
            assert!(1000 * failed_count <= wakes.len(), "{scenario:?}: {failed_count} have failed");
        }
    }
}
