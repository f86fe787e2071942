//! Failures of uploads: delays, and writes that must not hold up the others or a sync.

use std::{collections::BTreeSet, time::Duration};

use lazypage_core::{
    Access, Error, ErrorKind, Outcome, error,
    wire::{Frame, Operation, WriteBody},
};
use lazypage_replica::{Backoff, EntryState, MemoryStore, Task};

use crate::support::*;

fn create_driver() -> Driver {
    Driver::create(
        &MemoryStore::default(),
        (1..=3).map(|number| create_entry(number, number.into())),
    )
}

#[test]
fn delays_grow_spread_and_respect_the_server() {
    let unavailable = error!(Unavailable, "no leader");
    let mut backoff = Backoff::default();
    let delays: Vec<_> = (0..20).map(|_| backoff.choose_delay(&unavailable, 512)).collect();
    assert!(delays.is_sorted());
    assert_eq!((delays[0], delays[19]), (Duration::from_millis(20), Duration::from_secs(1)));

    let overloaded = Error::overloaded("busy", Duration::from_secs(2));
    let delays: BTreeSet<_> =
        (0..100).map(|number| Backoff::default().choose_delay(&overloaded, number * 10)).collect();
    let (shortest, longest) = (delays.first().unwrap(), delays.last().unwrap());
    assert_eq!((delays.len(), *shortest), (100, Duration::from_secs(2)));
    assert!((2200..=2250).contains(&longest.as_millis()), "{longest:?}");
}

#[test]
fn transient_failure_delays_the_next_call() {
    let mut driver = create_driver();
    let (id, _) = driver.poll_exchange();
    driver.fail_call(id, ErrorKind::Unavailable);
    assert!(driver.device.poll_call(&driver.platform, None).is_none());
    assert!(driver.device.get_resume_time() > Some(Duration::ZERO));
    assert_eq!(list_write_numbers(&driver.poll_exchange().1), [1, 2, 3]);
}

#[test]
fn rejected_request_is_split_until_its_cause_is_cancelled() {
    let mut driver = create_driver();
    let sync_id = driver.device.request_sync(Vec::new(), None);
    while driver.device.get_sync_result(sync_id).is_none() {
        let (id, exchange) = driver.poll_exchange();
        let is_cause = |write: &lazypage_core::wire::Write| {
            write.reference.id == create_id(2) && matches!(write.body, WriteBody::Script(_))
        };
        if exchange.writes.iter().any(is_cause) {
            driver.fail_call(id, ErrorKind::LimitExceeded);
            continue;
        }
        let outcomes = exchange.writes.iter().map(|write| Frame::Outcome {
            id: write.reference.id,
            outcome: match write.body {
                WriteBody::Cancel(kind) => Outcome::Refused(Error::new(kind, "cancelled")),
                _ => create_commit(2),
            },
        });
        let snapshot = exchange.sync.as_ref().map(|_| Frame::Snapshot(create_snapshot(2)));
        driver.send_reply(id, outcomes.chain(snapshot));
    }
    let state = &driver.device.state;
    assert_eq!((state.get_lsn(), list_ids(state)), (Some(2), vec![create_id(2)]));
    let error = state.find_entry(create_id(2)).unwrap().get_error().unwrap();
    assert_eq!(error.kind, ErrorKind::LimitExceeded);
}

#[test]
fn replica_moves_past_a_write_that_stays_undecided() {
    let mut driver = Driver::create(&MemoryStore::default(), [create_entry(1, 1)]);
    driver.device.request_sync(Vec::new(), None);
    for _ in 0..10 {
        let Some(call) = driver.poll_call() else { break };
        let frames = match call.operation {
            Operation::Exchange(exchange) => {
                let undecided =
                    Frame::Undecided { id: create_id(1), error: error!(Overloaded, "busy") };
                let snapshot = exchange.sync.map(|_| Frame::Snapshot(create_snapshot(2)));
                [undecided].into_iter().chain(snapshot).collect()
            }
            _ => Vec::new(),
        };
        driver.send_reply(call.id, frames);
    }
    assert_eq!(driver.device.state.get_lsn(), Some(2));
    assert_eq!(driver.device.state.get_queued_entry_count(), 1);
}

#[test]
fn read_token_looks_up_each_write_and_then_syncs() {
    let mut driver = create_driver();
    driver.list_next_cancellations();
    driver.device.state.enqueue_entry(create_entry(4, 4)).unwrap();
    driver.access = Some(Access::Read);
    driver.device.request_sync(Vec::new(), None);
    for number in 1..=4 {
        let call = driver.poll_call().unwrap();
        assert!(
            matches!(call.operation, Operation::FindOutcome(it, ..) if it.id == create_id(number))
        );
        let outcome = Frame::Outcome { id: create_id(1), outcome: create_commit(2) };
        driver.send_reply(call.id, (number == 1).then_some(outcome));
    }
    let (id, exchange) = driver.poll_exchange();
    assert_eq!((exchange.writes.len(), exchange.sync.unwrap().slot_owner), (0, None));
    driver.send_reply(id, [Frame::Snapshot(create_snapshot(2))]);

    let state = &mut driver.device.state;
    let is_unknown = state.iterate_entries().map(|it| matches!(it.state, EntryState::Unknown(_)));
    assert_eq!(is_unknown.collect::<Vec<_>>(), [true, true, false]);
    assert_eq!(state.retry_entry(create_id(4), false), Ok(create_id(4)));
}

#[test]
fn truncated_reply_moves_the_replica_only_after_the_device_has_run_its_pins() {
    let mut driver = Driver::create(&MemoryStore::default(), []);
    driver.device.state.set_pin("jobs", Some(create_script(0))).unwrap();
    let sync_id = driver.device.request_sync(Vec::new(), None);
    let (id, _) = driver.poll_exchange();
    driver.send_reply(id, [Frame::Snapshot(create_snapshot(2)), Frame::Truncated]);
    assert!(driver.poll_call().is_none());
    assert!(
        matches!(driver.device.poll_task(), Some(Task::TracePins { snapshot, .. }) if snapshot.id.lsn == 2)
    );
    assert_eq!(driver.device.state.get_lsn(), Some(1));

    driver.device.handle_pins_traced(Ok(Vec::new()));
    assert_eq!(
        driver.device.get_sync_result(sync_id).unwrap().as_ref().unwrap().snapshot.id.lsn,
        2
    );
}

#[test]
fn reply_with_a_delta_without_its_base_moves_the_replica_only_after_the_pins_have_run() {
    use lazypage_core::{PageContent, PageDelta, wire::FetchedPage};
    let mut driver = Driver::create(&MemoryStore::default(), []);
    driver.device.state.set_pin("jobs", Some(create_script(0))).unwrap();
    driver.device.request_sync(Vec::new(), None);
    let (id, _) = driver.poll_exchange();
    let delta = PageDelta::encode(&create_content(3, 1), &create_content(3, 2)).unwrap();
    let page =
        FetchedPage { index: 3, version: 2, content: PageContent::Delta { base_lsn: 1, delta } };
    driver.send_reply(id, [Frame::Snapshot(create_snapshot(2)), Frame::Pages(vec![page])]);
    assert_eq!(driver.device.state.get_lsn(), Some(1));
    assert!(matches!(driver.device.poll_task(), Some(Task::TracePins { .. })));
}

#[test]
fn expiry_of_a_snapshot_that_the_replica_has_left_is_transient() {
    let mut driver = Driver::create(&MemoryStore::default(), []);
    driver.device.request_sync(Vec::new(), None);
    let (sync_call, _) = driver.poll_exchange();
    driver.device.handle_frame(sync_call, Frame::Snapshot(create_snapshot(2)));
    let mut entry = create_entry(1, 1);
    entry.is_recorded = false;
    driver.device.state.enqueue_entry(entry).unwrap();
    let (upload_call, upload) = driver.poll_exchange();
    assert_eq!((upload.record_lsn, upload.record_indexes), (1, vec![0]));

    // A read records the write, so the replica moves while the server still records it.
    driver.device.state.amend_script(create_id(1), create_script(1));
    driver.send_reply(sync_call, []);
    assert_eq!(driver.device.state.get_lsn(), Some(2));
    assert_eq!(driver.device.state.list_releasable_leases().len(), 1);
    let error = error!(SnapshotExpired, "snapshot 1 has expired");
    driver.send_reply(upload_call, [Frame::Undecided { id: create_id(1), error }]);

    let (_, failure) = driver.device.get_failure().unwrap();
    assert_eq!(failure.kind, ErrorKind::Unavailable);
    assert_eq!(driver.list_next_cancellations(), [None]);
}
