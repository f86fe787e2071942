use futures::poll;
use lazypage_core::ErrorKind;

use super::*;

#[tokio::test(start_paused = true)]
async fn busy_volume_leaves_permits_for_others() {
    let admission = Admission::new(2);
    let _held = admission.acquire_permit("busy", false).await.unwrap();
    let error = admission.acquire_permit("busy", false).await.err().unwrap();
    assert_eq!((error.kind, error.retry_after_ms.is_some()), (ErrorKind::Overloaded, true));
    assert!(admission.acquire_permit("quiet", true).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn wake_under_way_is_admitted_before_a_new_one() {
    let admission = Admission::new(2);
    let first = admission.acquire_permit("a", false).await.unwrap();
    let _second = admission.acquire_permit("b", false).await.unwrap();
    let mut abandoned = Box::pin(admission.acquire_permit("c", false));
    let mut new_wake = Box::pin(admission.acquire_permit("d", true));
    let mut under_way = Box::pin(admission.acquire_permit("e", false));
    for waiter in [&mut abandoned, &mut new_wake, &mut under_way] {
        assert!(poll!(waiter).is_pending());
    }
    drop((abandoned, first));
    assert!(poll!(&mut new_wake).is_pending());
    drop(under_way.await.unwrap());
    let _permit = new_wake.await.unwrap();
    assert_eq!(admission.count_requests(), (2, 0));
}

const SATURATED: [Duration; SAMPLE_COUNT] = [Duration::from_millis(200); SAMPLE_COUNT];

#[tokio::test(start_paused = true)]
async fn saturation_withdraws_permits_and_its_end_restores_them() {
    let admission = Admission::new(1 << 20);
    let mut one_stall = [Duration::ZERO; SAMPLE_COUNT];
    one_stall[0] = Duration::from_secs(1);
    admission.adjust_limits(one_stall);
    assert_eq!(admission.state.lock().limits.permit_count, 1 << 20);

    admission.adjust_limits(SATURATED);
    let permit_count = admission.state.lock().limits.permit_count;
    let mut held_permits = Vec::new();
    for index in 0..permit_count {
        held_permits.push(admission.acquire_permit(&index.to_string(), false).await.unwrap());
    }
    let mut waiter = Box::pin(admission.acquire_permit("waiting", true));
    assert!(poll!(&mut waiter).is_pending());
    assert!(waiter.await.is_ok());
}

#[test]
fn connections_are_limited_only_during_lasting_saturation() {
    let mut limits = Limits::new(256, 4);
    // Offers 100 connections in each period, and returns how many the last one accepted.
    let mut run_periods = |period_count, scheduling_delays| {
        let mut accepted_count = 0;
        for _ in 0..period_count {
            limits.finish_period(Observation { scheduling_delays, ..Observation::default() });
            accepted_count = (0..100).filter(|_| limits.admit_connection()).count();
        }
        accepted_count
    };
    assert_eq!(run_periods(4, SATURATED), 100);
    assert_eq!(run_periods(500, SATURATED), 8);
    assert_eq!(run_periods(100, Default::default()), 100);
    assert!((0..10_000).all(|_| limits.admit_connection()));
}

#[tokio::test(start_paused = true)]
async fn waiting_request_gives_up_its_permit_and_resumes_above_the_limit() {
    let (admission, slot) = (Admission::new(2), PermitSlot::default());
    let permit = admission.acquire_permit("busy", false).await.unwrap();
    let work = async {
        let _other =
            slot.wait_without_permit(admission.acquire_permit("busy", false)).await.unwrap();
        assert_eq!(admission.count_requests(), (2, 0));
        sleep(Duration::from_secs(2)).await;
        assert_eq!(admission.count_requests(), (1, 0));
    };
    slot.run_with_permit(permit, work).await;

    let permit = admission.acquire_permit("busy", false).await.unwrap();
    let work = async {
        slot.wait_without_permit(sleep(Duration::from_secs(2))).await;
        assert_eq!(admission.count_requests(), (0, 0));
    };
    slot.run_with_permit(permit, work).await;
}

#[test]
fn full_queue_refuses_the_newest_request_of_the_busiest_volume() {
    let mut queue = WaitQueue::default();
    let receivers = [7, 7, 7, 8].map(|volume| {
        let (sender, receiver) = oneshot::channel();
        queue.push_waiter(volume, sender, 3);
        receiver
    });
    let refusals = receivers.map(|mut receiver| {
        matches!(receiver.try_recv(), Err(oneshot::error::TryRecvError::Closed))
    });
    assert_eq!(refusals, [false, false, true, false]);
}

#[test]
fn backlog_limits_connections_only_if_the_cpu_is_saturated() {
    for (delay_ms, backlog_count, is_limited) in
        [(20, 1000, true), (20, 100, false), (1, 1000, false)]
    {
        let mut limits = Limits::new(256, 4);
        let scheduling_delays = [Duration::from_millis(delay_ms); SAMPLE_COUNT];
        for _ in 0..5 {
            limits.finish_period(Observation { scheduling_delays, active_count: 1, backlog_count });
        }
        assert_eq!((0..100).any(|_| !limits.admit_connection()), is_limited);
    }
}
