use std::time::Duration;

use futures::FutureExt;
use lazypage_core::{
    ErrorKind,
    script::{Script, Statement},
    wire::Exchange,
};
use tokio::time::Instant;

use super::{
    queue::{RequestKind::*, RequestQueue},
    wake_limiter::{TARGET_DELAY, WakeLimiter},
    *,
};

fn create_entry<T>(volume: u64, kind: RequestKind, arrival_time: Instant, waiter: T) -> Entry<T> {
    Entry { volume, kind, arrival_time, waiter }
}

fn drain_queue<T>(queue: &mut RequestQueue<T>, now: Instant) -> Vec<T> {
    std::iter::from_fn(|| Some(queue.pop_entry(now)?.waiter)).collect()
}

#[test]
fn write_passes_recent_reads_but_does_not_starve_them() {
    let (mut queue, origin) = (RequestQueue::default(), Instant::now());
    for (kind, arrival_ms) in [(Read, 0), (Write, 25), (Read, 40), (Write, 75), (Write, 100)] {
        let arrival_time = origin + Duration::from_millis(arrival_ms);
        queue.push_entry(create_entry(arrival_ms, kind, arrival_time, arrival_ms));
    }
    assert_eq!(drain_queue(&mut queue, origin + Duration::from_secs(1)), [25, 0, 75, 40, 100]);
}

#[test]
fn flooded_volume_keeps_its_order_and_hardly_delays_another() {
    let (mut queue, now) = (RequestQueue::default(), Instant::now());
    (0..5000).for_each(|index| queue.push_entry(create_entry(1, Write, now, Some(index))));
    queue.push_entry(create_entry(2, Write, now, None));
    assert_eq!((queue.count_shared(), queue.count_waiting()), (17, 16 + 4096 + 1));
    let order = drain_queue(&mut queue, now);
    assert_eq!(order.iter().position(Option::is_none), Some(16));
    assert!(order.into_iter().flatten().eq(0..16 + 4096));
    assert_eq!(queue.count_waiting(), 0);
}

#[test]
fn reads_and_writes_of_a_flooded_volume_start_in_turn() {
    let (mut queue, now) = (RequestQueue::default(), Instant::now());
    for kind in [Write, Read] {
        (0..1000).for_each(|_| queue.push_entry(create_entry(1, kind, now, kind)));
    }
    let start_times = (1..=200).map(|index| now + Duration::from_millis(10 * index));
    let kinds = start_times.map(|time| queue.pop_entry(time).unwrap().waiter);
    let read_count = kinds.filter(|kind| *kind == Read).count();
    assert!((80..=100).contains(&read_count), "{read_count} reads");
}

#[test]
fn abandoned_requests_use_no_start_and_old_ones_are_kept() {
    let origin = Instant::now();
    let mut controller = Controller::new(origin);
    while controller.try_start_request() {}
    (0..40).for_each(|index| controller.queue_request(create_entry(index, Write, origin, index)));
    let mut offered = Vec::new();
    let has_waiters = controller.start_round(origin + Duration::from_secs(60), |index| {
        offered.push(index);
        index >= 30
    });
    assert!(has_waiters);
    assert_eq!(offered, Vec::from_iter(0..38));
}

/// Returns whether wakes are limited while `volume_count` volumes keep 2,000 requests waiting.
fn is_limited_by_backlog(volume_count: u64) -> bool {
    let mut now = Instant::now();
    let mut controller = Controller::new(now);
    while controller.try_start_request() {}
    for _ in 0..20 {
        for index in controller.count_waiting() as u64..2000 {
            controller.queue_request(create_entry(index % volume_count, Write, now, ()));
        }
        now += PERIOD;
        (0..10).for_each(|_| assert!(controller.start_round(now, |()| true)));
        controller.finish_period(now);
    }
    controller.get_rate_limit().is_some()
}

#[test]
fn backlog_of_one_volume_does_not_limit_the_wakes_of_others() {
    assert!(!is_limited_by_backlog(1));
    assert!(is_limited_by_backlog(10));
}

#[test]
fn reported_delay_limits_wakes_only_if_it_lasts() {
    let mut now = Instant::now();
    let mut controller = Controller::<()>::new(now);
    for (delay_ms, expected) in [(900, false), (0, false), (900, false), (900, true)] {
        controller.record_delay(Duration::from_millis(delay_ms));
        now += PERIOD;
        controller.finish_period(now);
        assert_eq!(controller.get_rate_limit().is_some(), expected);
    }
}

/// Returns a limiter that has admitted 400 wakes per second, and has just started to limit them.
fn create_saturated_limiter() -> WakeLimiter {
    let mut limiter = WakeLimiter::default();
    for _ in 0..5 {
        (0..400).for_each(|_| assert!(limiter.admit_wake(WakeSource::Handshake)));
        limiter.finish_period(Duration::from_secs(1), 2 * TARGET_DELAY);
    }
    limiter
}

#[test]
fn forwarded_wakes_come_before_handshakes_and_are_limited_too() {
    let mut limiter = create_saturated_limiter();
    let mut count_admitted = |source| (0..1000).filter(|_| limiter.admit_wake(source)).count();
    for source in [WakeSource::Handshake, WakeSource::Forward] {
        let admitted_count = count_admitted(source);
        assert!((50..=100).contains(&admitted_count), "{source:?}: {admitted_count}");
    }
    limiter.finish_period(PERIOD, TARGET_DELAY);
    assert!(!limiter.admit_wake(WakeSource::Handshake));
    assert!(limiter.admit_wake(WakeSource::Forward));
}

#[test]
fn retries_get_only_the_capacity_that_first_attempts_leave() {
    let count_retries = |first_count: usize| {
        let mut limiter = create_saturated_limiter();
        let mut retry_count = 0;
        for _ in 0..20 {
            limiter.finish_period(PERIOD, TARGET_DELAY / 2);
            retry_count += (0..100).filter(|_| limiter.admit_wake(WakeSource::Retry)).count();
            (0..first_count).for_each(|_| assert!(limiter.admit_wake(WakeSource::Handshake)));
        }
        retry_count
    };
    let counts = [0, 8, 16].map(count_retries);
    assert!(counts[0] > counts[1] + 100 && counts[1] > counts[2] + 100, "{counts:?}");
}

#[tokio::test]
async fn idle_runtime_starts_every_queued_request_and_refuses_the_excess_of_a_volume() {
    let admission = Admission::start();
    let volume = VolumeRef { name: "jobs".into(), id: None };
    let operation = Operation::Exchange(Exchange::default());
    let mut turns =
        Vec::from_iter((0..5000).filter_map(|_| admission.request_turn(&volume, &operation)));
    let refusal = turns.pop().unwrap().now_or_never().unwrap().unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::Overloaded);
    assert!(refusal.retry_after_ms.is_some());
    let results = futures::future::join_all(turns).await;
    assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 16 + 4096);
}

#[test]
fn retry_delay_grows_with_the_number_of_refusals() {
    let compute_delay = |attempt_count: u32| {
        let mut limiter = WakeLimiter::default();
        let mut limited_count = 0;
        while limited_count < 29 {
            let is_limited = limiter.get_rate_limit().is_some();
            limited_count += usize::from(is_limited);
            for _ in 0..if is_limited { attempt_count } else { 20 } {
                limiter.admit_wake(WakeSource::Handshake);
            }
            limiter.finish_period(PERIOD, TARGET_DELAY.mul_f64(1.01));
        }
        limiter.get_retry_delay().as_millis()
    };
    assert_eq!([21, 200].map(compute_delay), [200, 2500]);
    assert!((500..1200).contains(&compute_delay(40)));
}

#[test]
fn node_is_saturated_only_while_its_delay_lasts() {
    let mut now = Instant::now();
    let mut controller = Controller::<()>::new(now);
    for (delay_ms, period_count, expected) in
        [(10, 40, false), (60, 3, false), (60, 10, true), (0, 20, false)]
    {
        for _ in 0..period_count {
            controller.record_delay(Duration::from_millis(delay_ms));
            now += PERIOD;
            controller.finish_period(now);
        }
        assert_eq!(controller.is_saturated(), expected, "{delay_ms} ms");
    }
}

#[test]
fn query_has_the_same_key_only_as_its_retry() {
    let compute_key = |device, sql: &str, seed| {
        let script = Script { statements: vec![Statement::new(sql)], seed, ..Script::default() };
        describe_arrival(&Operation::Query(Box::new(script)), device, false).unwrap().key
    };
    assert_eq!(compute_key(1, "SELECT 1", 1), compute_key(1, "SELECT 1", 2));
    assert_ne!(compute_key(1, "SELECT 1", 1), compute_key(1, "SELECT 2", 1));
    assert_ne!(compute_key(1, "SELECT 1", 1), compute_key(2, "SELECT 1", 1));
}

#[tokio::test]
async fn cancelled_requests_do_not_raise_the_limit_of_their_volume() {
    let count_admitted = |is_served: bool| {
        let (admission, mut guards) = (Admission::start(), Vec::new());
        let volume = VolumeRef { name: "jobs".into(), id: None };
        let operation = Operation::Exchange(Exchange::default());
        let admit = || admission.admit_request(&volume, &operation, "device", false).ok()?;
        guards.extend((0..100).filter_map(|_| admit()));
        for _ in 0..100 {
            admit().unwrap().finish_request(0);
            (0..100).for_each(|_| admit().unwrap().finish_request(usize::from(!is_served)));
            (0..100).for_each(|_| drop(admit()));
            admission.shared.controller.lock().volumes.finish_period(PERIOD, Instant::now());
        }
        guards.extend(std::iter::from_fn(admit));
        guards.len()
    };
    // Twice the cost that is served in one second, or twice the minimum.
    assert_eq!([false, true].map(|is_served| count_admitted(is_served) / 100), [5, 40]);
}
