use super::*;

const DURATION: Duration = Duration::from_secs(1);

fn create_request(ticket: u64) -> ReservationRequest {
    ReservationRequest { ticket, duration: DURATION, is_renewable: false }
}

fn use_ticket(ticket: u64) -> Option<TicketUse> {
    Some(TicketUse { ticket, ends_reservation: true })
}

#[test]
fn queued_writes_run_between_reservations() {
    let (mut schedule, now) = (Schedule::default(), Instant::now());
    let mut first = schedule.request_reservation(create_request(1), now).unwrap();
    let mut second = schedule.request_reservation(create_request(2), now).unwrap();
    schedule.push_job(None, "script");
    assert_eq!(schedule.take_step(now), Step::Idle(Some(now + DURATION)));
    assert_eq!(first.try_recv(), Ok(DURATION));

    schedule.push_job(use_ticket(1), "holder");
    assert_eq!(schedule.take_step(now), Step::Run("holder"));
    schedule.push_job(None, "late script");
    assert_eq!(schedule.take_step(now), Step::Run("script"));
    assert!(second.try_recv().is_err());
    assert_eq!(schedule.take_step(now), Step::Idle(Some(now + DURATION)));
    assert_eq!(second.try_recv(), Ok(DURATION));
}

#[test]
fn reservation_expires_unless_it_is_renewable() {
    for (is_renewable, expected) in
        [(false, Step::Run("script")), (true, Step::Idle(Some(Instant::now())))]
    {
        let (mut schedule, now) = (Schedule::default(), Instant::now());
        let request = ReservationRequest { is_renewable, ..create_request(1) };
        let _grant = schedule.request_reservation(request, now).unwrap();
        schedule.take_step(now);
        schedule.push_job(None, "script");
        let _renewal = schedule.request_reservation(request, now + DURATION / 2).unwrap();
        let step = schedule.take_step(now + DURATION);
        assert_eq!(std::mem::discriminant(&step), std::mem::discriminant(&expected));
    }
}

#[test]
fn disconnected_ticket_is_skipped_and_keeps_its_position() {
    let (mut schedule, now) = (Schedule::<()>::default(), Instant::now());
    drop(schedule.request_reservation(create_request(1), now).unwrap());
    let mut second = schedule.request_reservation(create_request(2), now).unwrap();
    let mut third = schedule.request_reservation(create_request(3), now).unwrap();
    schedule.take_step(now);
    assert_eq!(second.try_recv(), Ok(DURATION));

    let mut first = schedule.request_reservation(create_request(1), now).unwrap();
    schedule.release_ticket(2);
    schedule.take_step(now);
    assert_eq!(first.try_recv(), Ok(DURATION));
    assert!(third.try_recv().is_err());
}
