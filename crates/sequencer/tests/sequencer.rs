//! The sequencer under a driver whose jobs are names.

use std::{
    rc::{Rc, Weak},
    time::Duration,
};

use lazypage_core::{ContentDigest, Digest, ErrorKind, Outcome, TransactionId, error};
use lazypage_sequencer::*;

const SECOND: Duration = Duration::from_secs(1);

/// Waits for as long as it has an owner.
struct NamedWaiter(Weak<()>, &'static str);

impl Waiter for NamedWaiter {
    fn is_waiting(&self) -> bool {
        self.0.strong_count() > 0
    }
}

struct Driver {
    sequencer: Sequencer<&'static str, NamedWaiter>,
    now: Time,
    write_count: u128,
}

fn create_waiter(name: &'static str) -> (Rc<()>, NamedWaiter) {
    let owner = Rc::new(());
    let waiter = NamedWaiter(Rc::downgrade(&owner), name);
    (owner, waiter)
}

impl Driver {
    fn new() -> Self {
        Self {
            sequencer: Sequencer::new(Head::default(), Default::default()),
            now: Time::ZERO,
            write_count: 0,
        }
    }

    fn create_submission(&mut self, device: &str) -> Submission {
        self.write_count += 1;
        Submission {
            transaction_id: TransactionId(self.write_count.to_le_bytes()),
            digest: Digest::default(),
            device: device.into(),
            searched_count: self.sequencer.get_applied_count().unwrap_or(0),
            has_searched_all_layers: false,
            is_undated: false,
            user_version: None,
            ticket: None,
        }
    }

    fn push_write(&mut self, device: &'static str, ticket: Option<u64>) {
        let ticket = ticket.map(|ticket| TicketUse { ticket, ends_reservation: true });
        let submission = Submission { ticket, ..self.create_submission(device) };
        self.sequencer.push_write(submission, device, self.now).unwrap();
    }

    /// Takes a step. A write commits after `duration`, and stays pending.
    fn run_step(&mut self, duration: Duration) -> Step<&'static str> {
        let step = self.sequencer.take_step(self.now);
        if matches!(step, Step::Run(_)) {
            self.propose_commit();
            self.now += duration;
            self.sequencer.finish_turn(false, self.now);
        }
        step
    }

    fn propose_commit(&mut self) -> Entry {
        let effect = Effect::Commit {
            page_count: 1,
            content: ContentDigest(1),
            keys: Default::default(),
            rows: Default::default(),
        };
        let entry = self.sequencer.build_entry(effect, 0).unwrap();
        self.sequencer.handle_proposed(entry.transition.clone());
        entry
    }

    fn reserve(&mut self, device: &'static str, ticket: u64, seconds: u32) -> Rc<()> {
        let (owner, waiter) = create_waiter(device);
        let (duration, is_renewable) = (seconds * SECOND, device == "admin");
        let request = ReservationRequest { ticket, device: device.into(), duration, is_renewable };
        self.sequencer.request_reservation(request, waiter, self.now).unwrap();
        owner
    }

    fn take_notifications(&mut self) -> Vec<(&'static str, Notification)> {
        std::iter::from_fn(|| self.sequencer.poll_notification())
            .map(|(waiter, notification)| (waiter.1, notification))
            .collect()
    }
}

#[test]
fn entries_chain_on_pending_ones() {
    let mut driver = Driver::new();
    let [first, second] = ["a", "b"].map(|device| {
        driver.push_write(device, None);
        assert_eq!(driver.sequencer.take_step(Time::ZERO), Step::Run(device));
        assert_eq!(driver.sequencer.take_step(Time::ZERO), Step::Idle(None));
        let entry = driver.propose_commit();
        driver.sequencer.finish_turn(false, Time::ZERO);
        entry
    });
    assert!(
        matches!(first.record.outcome, Outcome::Committed { snapshot, .. } if snapshot == second.base)
    );
    assert_eq!((second.base_outcome_count, second.record.lsn), (1, 2));

    let (_owner, waiter) = create_waiter("b");
    driver.sequencer.watch_applied(2, waiter);
    driver.sequencer.handle_applied();
    assert!(driver.take_notifications().is_empty() && !driver.sequencer.is_quiescent(Time::ZERO));
    driver.sequencer.handle_applied();
    assert_eq!(driver.take_notifications(), [("b", Notification::Applied)]);
    assert!(driver.sequencer.is_quiescent(Time::ZERO));
}

#[test]
fn duplicate_is_looked_up_again_even_after_its_decision_is_forgotten() {
    for later_count in [0, 2 * MAX_ADMITTED_WRITES as u64] {
        let mut driver = Driver::new();
        let submission = driver.create_submission("a");
        driver.sequencer.push_write(submission.clone(), "original", Time::ZERO).unwrap();
        assert_eq!(driver.run_step(Duration::ZERO), Step::Run("original"));
        for _ in 0..later_count {
            driver.sequencer.handle_applied();
            driver.push_write("b", None);
            driver.run_step(Duration::ZERO);
        }
        driver.sequencer.push_write(submission, "duplicate", Time::ZERO).unwrap();
        let expected = Step::LookUpAgain { job: "duplicate", outcome_count: later_count + 1 };
        assert_eq!(driver.run_step(Duration::ZERO), expected);
    }
}

#[test]
fn failure_leaves_pending_running_and_queued_writes_undecided() {
    let (mut driver, error) = (Driver::new(), error!(Unavailable, "rejected"));
    ["pending", "running", "queued"].into_iter().for_each(|it| driver.push_write(it, None));
    driver.run_step(Duration::ZERO);
    let (_owner, waiter) = create_waiter("pending");
    driver.sequencer.watch_applied(1, waiter);
    assert_eq!(driver.sequencer.take_step(Time::ZERO), Step::Run("running"));

    driver.sequencer.handle_failure(error.clone());
    assert_eq!(driver.take_notifications(), [("pending", Notification::Failed(error.clone()))]);
    let effect = Effect::Unchanged(Default::default());
    assert_eq!(driver.sequencer.build_entry(effect, 0), Err(error.clone()));
    driver.sequencer.finish_turn(false, Time::ZERO);
    assert_eq!(driver.run_step(Duration::ZERO), Step::Fail("queued", error));
}

#[test]
fn decision_notifies_only_its_own_waiters() {
    let mut driver = Driver::new();
    let [first, second] = ["a", "b"].map(|device| driver.create_submission(device));
    let _owners = [(&first, "first"), (&second, "second")].map(|(submission, name)| {
        let (owner, waiter) = create_waiter(name);
        driver.sequencer.watch_decision(submission.transaction_id, waiter);
        owner
    });
    driver.sequencer.push_write(first, "a", Time::ZERO).unwrap();
    driver.run_step(Duration::ZERO);
    assert_eq!(
        driver.take_notifications(),
        [("first", Notification::Decided(Disposition::Success))]
    );
}

#[test]
fn head_matches_only_the_exact_commits_since_a_base() {
    let mut driver = Driver::new();
    let [first, second, third] = [1_u128, 2, 3].map(|serial| {
        driver.push_write("a", None);
        driver.run_step(Duration::ZERO);
        TransactionId(serial.to_le_bytes())
    });
    for (base_lsn, ids, expected) in [
        (3, vec![], Some(3)),
        (0, vec![first, second, third], Some(3)),
        (0, vec![first, second], None),
        (0, vec![first, third], None),
        (1, vec![third, second], None),
        (2, vec![TransactionId([9; 16])], None),
    ] {
        assert_eq!(driver.sequencer.match_head(base_lsn, ids.clone()), expected, "{ids:?}");
    }
}

#[test]
fn write_has_arrived_until_its_last_request_ends() {
    let (mut driver, id) = (Driver::new(), TransactionId([1; 16]));
    (0..2).for_each(|_| driver.sequencer.add_arrival(id));
    let states = [(); 2].map(|()| {
        driver.sequencer.remove_arrival(id);
        driver.sequencer.has_arrived(id)
    });
    assert_eq!(states, [true, false]);
}

#[test]
fn devices_take_turns_and_a_flood_leaves_room_for_others() {
    let mut driver = Driver::new();
    let error = loop {
        let submission = driver.create_submission("flood");
        if let Err(error) = driver.sequencer.push_write(submission, "flood", Time::ZERO) {
            break error;
        }
    };
    assert_eq!(error.kind, ErrorKind::Overloaded);
    (0..2).for_each(|_| driver.push_write("other", None));
    let steps = [(); 4].map(|()| driver.run_step(Duration::ZERO));
    assert_eq!(steps, ["flood", "other", "flood", "other"].map(Step::Run));
}

#[test]
fn slow_device_yields_as_much_time_as_it_used_only_while_others_are_active() {
    let mut driver = Driver::new();
    (0..4).for_each(|_| driver.push_write("slow", None));
    assert_eq!([(); 2].map(|()| driver.run_step(2 * SECOND)), ["slow"; 2].map(Step::Run));
    for _ in 0..3 {
        driver.push_write("other", None);
        assert_eq!(driver.run_step(Duration::ZERO), Step::Run("other"));
        assert_eq!(driver.run_step(Duration::ZERO), Step::Idle(Some(6 * SECOND)));
    }
    driver.now = 6 * SECOND;
    assert_eq!([(); 2].map(|()| driver.run_step(9 * SECOND)), ["slow"; 2].map(Step::Run));
}

#[test]
fn queued_writes_run_between_reservations() {
    let mut driver = Driver::new();
    let _owners = [driver.reserve("first", 1, 1), driver.reserve("second", 2, 1)];
    driver.push_write("script", None);
    assert_eq!(driver.run_step(Duration::ZERO), Step::Idle(Some(SECOND)));
    assert_eq!(driver.take_notifications(), [("first", Notification::Granted(SECOND))]);

    driver.push_write("first", Some(1));
    assert_eq!(driver.sequencer.take_step(Time::ZERO), Step::Run("first"));
    driver.sequencer.finish_turn(true, Time::ZERO);
    assert_eq!(driver.run_step(Duration::ZERO), Step::Idle(Some(SECOND)));
    driver.push_write("first", Some(1));
    assert_eq!(driver.run_step(Duration::ZERO), Step::Run("first"));
    driver.push_write("late script", None);
    assert_eq!(driver.run_step(Duration::ZERO), Step::Run("script"));
    assert!(driver.take_notifications().is_empty());
    assert_eq!(driver.run_step(Duration::ZERO), Step::Idle(Some(SECOND)));
    assert_eq!(driver.take_notifications(), [("second", Notification::Granted(SECOND))]);
}

#[test]
fn reservation_expires_unless_it_is_renewable() {
    for (device, expected) in [("a", Step::Run("script")), ("admin", Step::Idle(Some(3 * SECOND)))]
    {
        let mut driver = Driver::new();
        let _grant = driver.reserve(device, 1, 2);
        driver.run_step(Duration::ZERO);
        driver.push_write("script", None);
        driver.now = SECOND;
        let _renewal = driver.reserve(device, 1, 2);
        driver.now = 2 * SECOND;
        assert_eq!(driver.run_step(Duration::ZERO), expected);
    }
}

#[test]
fn long_reservation_delays_the_next_ticket_of_its_device() {
    let mut driver = Driver::new();
    let _owners = [1, 2].map(|ticket| driver.reserve("greedy", ticket, 3));
    driver.run_step(Duration::ZERO);
    driver.take_notifications();
    driver.push_write("other", None);
    driver.now = 3 * SECOND;
    assert_eq!(driver.run_step(Duration::ZERO), Step::Run("other"));
    assert_eq!(driver.run_step(Duration::ZERO), Step::Idle(Some(5 * SECOND)));
    assert!(driver.take_notifications().is_empty());
    driver.now = 5 * SECOND;
    driver.run_step(Duration::ZERO);
    assert_eq!(driver.take_notifications(), [("greedy", Notification::Granted(3 * SECOND))]);
}

#[test]
fn disconnected_ticket_is_skipped_and_keeps_its_position() {
    let mut driver = Driver::new();
    drop(driver.reserve("first", 1, 1));
    let _owners = [driver.reserve("second", 2, 1), driver.reserve("third", 3, 1)];
    driver.run_step(Duration::ZERO);
    assert_eq!(driver.take_notifications(), [("second", Notification::Granted(SECOND))]);

    let _owner = driver.reserve("first", 1, 1);
    driver.sequencer.release_ticket(2, Time::ZERO);
    driver.run_step(Duration::ZERO);
    assert_eq!(driver.take_notifications(), [("first", Notification::Granted(SECOND))]);
}

#[test]
fn sequencer_fails_unless_the_applied_head_is_one_of_its_own_snapshots() {
    let start_driver = || {
        let mut driver = Driver::new();
        let mut ids = vec![driver.sequencer.get_head().snapshot.id];
        for _ in 0..3 {
            driver.push_write("a", None);
            driver.run_step(Duration::ZERO);
            ids.push(driver.sequencer.get_head().snapshot.id);
        }
        driver.sequencer.handle_applied();
        (driver.sequencer, ids)
    };
    let (mut sequencer, ids) = start_driver();
    ids[1..].iter().for_each(|id| assert_eq!(sequencer.check_applied_head(*id), Ok(1)));
    let derive_foreign =
        |index: usize| ids[index].derive_next(TransactionId([9; 16]), 1, ContentDigest(1));
    for applied_head in [ids[0], derive_foreign(1), derive_foreign(3)] {
        let (mut sequencer, _) = start_driver();
        let error = sequencer.check_applied_head(applied_head).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unavailable);
        // The result of an earlier entry may still be on its way.
        sequencer.handle_applied();
        assert_eq!(sequencer.check_applied_head(ids[2]), Err(error));
    }
}

#[test]
fn failure_answers_the_waiters_of_tickets_and_refuses_new_ones() {
    let mut driver = Driver::new();
    let _owners = [driver.reserve("holder", 1, 3), driver.reserve("waiter", 2, 3)];
    driver.run_step(Duration::ZERO);
    driver.take_notifications();
    let error = error!(Unavailable, "the term has ended");
    driver.sequencer.handle_failure(error.clone());
    assert_eq!(driver.take_notifications(), [("waiter", Notification::Failed(error.clone()))]);
    let request = ReservationRequest {
        ticket: 3,
        device: "late".into(),
        duration: SECOND,
        is_renewable: false,
    };
    let result = driver.sequencer.request_reservation(request, create_waiter("late").1, Time::ZERO);
    assert_eq!(result, Err(error));
}

#[test]
fn id_runs_again_only_if_a_complete_lookup_has_missed_its_applied_record() {
    let mut driver = Driver::new();
    let submission = driver.create_submission("a");
    for (searched_count, has_searched_all_layers, is_run) in
        [(0, false, true), (0, true, false), (1, false, false), (1, true, true), (1, true, false)]
    {
        let repeated = Submission { searched_count, has_searched_all_layers, ..submission.clone() };
        driver.sequencer.push_write(repeated, "a", Time::ZERO).unwrap();
        assert_eq!(driver.run_step(Duration::ZERO) == Step::Run("a"), is_run);
    }
}
