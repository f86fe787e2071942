//! Ordering, blocking and retrying of entries.

use lazypage_core::{
    ErrorKind, Outcome, TransactionId, error,
    limits::MAX_REQUIRED_WRITES,
    script::{Conflict, ConflictKind, RowidSequence, Script, write_set::VOLUME_KEY},
    wire::Frame,
};
use lazypage_replica::{MemoryStore, ReplicaState, WriteMode, derive_retry_id};

use crate::support::*;

/// Queues entries 1, 2 and 3, of which 3 writes the same cell as 1.
fn create_driver(store: &MemoryStore) -> Driver {
    Driver::create(
        store,
        [(1, 10), (2, 20), (3, 10)].map(|(number, key)| create_entry(number, key)),
    )
}

fn refuse_entry(state: &mut ReplicaState, id: TransactionId) {
    state.apply_outcome(id, Outcome::Refused(error!(Conflict, "changed")));
}

fn block_entry(state: &mut ReplicaState, id: TransactionId) {
    state.apply_outcome(id, Outcome::Refused(error!(Blocked, "cancelled")));
}

fn list_error_kinds(state: &ReplicaState) -> Vec<Option<ErrorKind>> {
    state.iterate_entries().map(|entry| entry.get_error().map(|error| error.kind)).collect()
}

fn list_requirements(state: &ReplicaState, number: u8) -> Vec<TransactionId> {
    list_requirements_of(state, create_id(number))
}

fn list_requirements_of(state: &ReplicaState, id: TransactionId) -> Vec<TransactionId> {
    state.iterate_requirements(state.find_entry(id).unwrap()).map(|it| it.get_id()).collect()
}

#[test]
fn later_exchange_names_its_predecessor_and_requirements() {
    let mut driver = Driver::create(&MemoryStore::default(), [create_entry(1, 10)]);
    driver.poll_exchange();
    driver.device.state.enqueue_entry(create_entry(2, 20)).unwrap();
    driver.device.state.enqueue_entry(create_entry(3, 10)).unwrap();
    let writes = driver.poll_exchange().1.writes;
    assert_eq!(writes[0].after.map(|after| after.id), Some(create_id(1)));
    assert_eq!((writes[0].requires.len(), writes[1].after), (0, None));
    assert_eq!(writes[1].requires[0].id, create_id(1));
    let discard = driver.device.state.discard_entry(create_id(2));
    assert!(discard.is_err(), "a sent entry may have been applied");
}

#[test]
fn refusal_cancels_only_dependent_entries_and_leaves_them_undecided() {
    let store = MemoryStore::default();
    refuse_entry(&mut create_driver(&store).device.state, create_id(1));
    let mut driver = Driver::from_state(open_state(&store));
    assert_eq!(list_error_kinds(&driver.device.state), [Some(ErrorKind::Conflict), None, None]);
    assert_eq!(driver.device.state.get_live_entry_count(), 1);
    assert_eq!(driver.list_next_cancellations(), [None, Some(ErrorKind::Blocked)]);
}

#[test]
fn retry_derives_the_ids_of_recorded_refusals_and_brings_blocked_entries_along() {
    for is_blocked in [false, true] {
        let mut driver = create_driver(&MemoryStore::default());
        let state = &mut driver.device.state;
        refuse_entry(state, create_id(1));
        let mut dependent_id = create_id(3);
        if is_blocked {
            block_entry(state, dependent_id);
            dependent_id = derive_retry_id(dependent_id);
        }
        let id = state.retry_entry(create_id(1), false).unwrap();
        assert_eq!(id, derive_retry_id(create_id(1)));
        assert_eq!(list_ids(state), [create_id(2), id, dependent_id]);
        assert_eq!(list_requirements_of(state, dependent_id), [id]);
        assert_eq!(driver.list_next_cancellations(), [None; 3]);
    }
}

#[test]
fn forced_retry_leaves_dependent_entries_cancelled() {
    let mut driver = create_driver(&MemoryStore::default());
    refuse_entry(&mut driver.device.state, create_id(1));
    let id = driver.device.state.retry_entry(create_id(1), true).unwrap();
    // Beside a failed write, the device first runs a script to learn which cells it assigns.
    assert!(driver.poll_call().is_none());
    assert!(matches!(driver.device.poll_task(), Some(lazypage_replica::Task::RecordWrites)));
    driver.device.handle_writes_recorded(Ok(()));
    assert_eq!(driver.list_next_cancellations(), [None, None, Some(ErrorKind::Blocked)]);
    assert_eq!(driver.device.state.find_entry(id).unwrap().mode, WriteMode::Script);
}

#[test]
fn entry_does_not_wait_for_a_refusal_that_the_server_never_recorded() {
    let mut driver = create_driver(&MemoryStore::default());
    driver.list_next_cancellations();
    let state = &mut driver.device.state;
    state.apply_outcome(create_id(1), Outcome::Refused(error!(StaleSnapshot, "moved")));
    state.forget_refused_entry(create_id(1));
    assert_eq!(driver.list_next_cancellations(), [None, Some(ErrorKind::Blocked)]);
}

#[test]
fn reset_keeps_every_undecided_entry_and_no_page() {
    let mut state = create_driver(&MemoryStore::default()).device.state;
    run_sync(&mut state, 2, &[0]);
    state.schedule_reset();
    assert!(state.reset_if_due().unwrap());
    assert_eq!(list_error_kinds(&state), [Some(ErrorKind::VolumeRecreated); 3]);
    assert_eq!((state.get_snapshot(), state.get_cache().get_page_count()), (None, 0));
}

#[test]
fn discarded_entry_stays_until_the_server_has_refused_it() {
    let store = MemoryStore::default();
    create_driver(&store).device.state.discard_entry(create_id(1)).unwrap();
    let mut driver = Driver::from_state(open_state(&store));
    let cancellation = Some(ErrorKind::Blocked);
    assert_eq!(driver.list_next_cancellations(), [cancellation, None, cancellation]);
    block_entry(&mut driver.device.state, create_id(1));
    assert_eq!(list_ids(&driver.device.state), [create_id(2), create_id(3)]);
}

#[test]
fn new_entry_requires_failed_ones_only_until_they_are_reported() {
    for (is_reported, expected) in [(true, &[2][..]), (false, &[1, 2, 3])] {
        let mut state = create_driver(&MemoryStore::default()).device.state;
        refuse_entry(&mut state, create_id(1));
        if is_reported {
            state.mark_outbox_reported();
        }
        let mut entry = create_entry(4, 10);
        entry.requires_earlier_writes = true;
        state.enqueue_entry(entry).unwrap();
        assert_eq!(
            list_requirements(&state, 4),
            Vec::from_iter(expected.iter().copied().map(create_id))
        );
    }
}

#[test]
fn chain_of_entries_names_one_requirement_each() {
    for requires_earlier_writes in [false, true] {
        let mut state = open_state(&MemoryStore::default());
        for number in 1..=5 {
            let mut entry =
                create_entry(number, u64::from(number) * u64::from(requires_earlier_writes));
            entry.requires_earlier_writes = requires_earlier_writes;
            state.enqueue_entry(entry).unwrap();
        }
        assert_eq!(list_requirements(&state, 5), [create_id(4)]);
    }
}

#[test]
fn entry_with_thousands_of_requirements_is_sent_within_the_limit() {
    let keys = 0..3 * MAX_REQUIRED_WRITES as u64;
    let inserts = keys.clone().map(|key| {
        let mut entry = create_entry(0, key);
        entry.reference.id.0 = u128::from(key).to_le_bytes();
        entry
    });
    let mut update = create_script(0);
    update.write_set.used_keys = keys.collect();
    let entries = inserts.chain([create_script_entry(1, update)]);
    let mut driver = Driver::create(&MemoryStore::default(), entries);
    assert_eq!(list_requirements(&driver.device.state, 1).len(), 3 * MAX_REQUIRED_WRITES);

    let mut sent_count = 0;
    while driver.device.state.get_queued_entry_count() > 0 {
        for call in std::iter::from_fn(|| driver.poll_call()).collect::<Vec<_>>() {
            let lazypage_core::wire::Operation::Exchange(exchange) = call.operation else {
                panic!()
            };
            assert!(
                exchange.writes.iter().all(|write| write.requires.len() <= MAX_REQUIRED_WRITES)
            );
            sent_count += exchange.writes.len();
            let outcomes = (exchange.writes.iter())
                .map(|write| Frame::Outcome { id: write.reference.id, outcome: create_commit(2) });
            driver.send_reply(call.id, outcomes);
        }
    }
    assert_eq!(sent_count, 3 * MAX_REQUIRED_WRITES + 1);
}

/// Returns the next rowid that the replica would give to an insert.
fn allocate_rowid(state: &ReplicaState, script: &mut Script) -> i64 {
    state.get_rowid_allocator().reserve_rowids(script).unwrap();
    RowidSequence::from_script(script).unwrap().get_reserved_rowid(0).unwrap()
}

#[test]
fn rowids_keep_increasing_after_their_write_has_left_and_the_replica_was_reopened() {
    let store = MemoryStore::default();
    let (mut state, mut script) = (open_state(&store), create_script(1));
    let first_rowid = allocate_rowid(&state, &mut script);
    state.enqueue_entry(create_script_entry(1, script)).unwrap();
    state.apply_outcome(create_id(1), Outcome::Unchanged { lsn: 1, rows: Default::default() });
    drop(state);
    assert!(allocate_rowid(&open_state(&store), &mut create_script(1)) > first_rowid);
}

#[test]
fn taken_rowid_blocks_all_later_entries_until_it_is_reported_and_changes_the_slot() {
    let mut driver = Driver::create(&MemoryStore::default(), []);
    let sync_with_slot = |driver: &mut Driver, slot| {
        driver.device.request_sync(Vec::new(), None);
        let (id, exchange) = driver.poll_exchange();
        let cancellations = exchange.writes.iter().map(|write| Frame::Outcome {
            id: write.reference.id,
            outcome: Outcome::Refused(error!(Blocked, "cancelled")),
        });
        let frames = [Frame::Snapshot(create_snapshot(1)), Frame::RowidSlot(slot)];
        driver.send_reply(id, cancellations.chain(frames));
        exchange.sync.unwrap().slot_owner.unwrap()
    };
    let first_owner = sync_with_slot(&mut driver, 7);
    assert_eq!(sync_with_slot(&mut driver, 7), first_owner);

    let state = &mut driver.device.state;
    assert_eq!(state.get_rowid_allocator().get_slot(), Some(7));
    (1..=2).for_each(|number| state.enqueue_entry(create_entry(number, number.into())).unwrap());
    let conflict = Conflict { kind: ConflictKind::RowidTaken, ..Conflict::default() };
    state.apply_outcome(create_id(1), Outcome::Refused(conflict.into()));
    state.enqueue_entry(create_entry(3, 3)).unwrap();
    assert_eq!((state.get_live_entry_count(), state.get_rowid_allocator().get_slot()), (0, None));

    assert_ne!(sync_with_slot(&mut driver, 8), first_owner);
    let state = &mut driver.device.state;
    state.mark_failures_reported(|_| true);
    state.enqueue_entry(create_entry(4, 4)).unwrap();
    assert_eq!(
        (state.get_live_entry_count(), state.get_rowid_allocator().get_slot()),
        (1, Some(8))
    );
}

#[test]
fn write_that_reuses_the_id_of_a_discarded_one_is_not_required_by_its_dependents() {
    let create_insert = |number| create_entry(number, VOLUME_KEY);
    let mut driver = Driver::create(&MemoryStore::default(), [1, 2].map(create_insert));
    let state = &mut driver.device.state;
    refuse_entry(state, create_id(1));
    state.discard_entry(create_id(1)).unwrap();
    // It may name a rowid of entry 2, whose failure has not been reported.
    state.enqueue_entry(create_insert(1)).unwrap();
    assert_eq!(list_requirements(state, 1), [create_id(2)]);
    assert_eq!(list_requirements(state, 2), []);
}

#[test]
fn no_prefix_of_the_journal_has_a_live_dependent_of_a_failed_entry() {
    for is_discarded in [false, true] {
        let store = MemoryStore::default();
        let mut state = create_driver(&store).device.state;
        let earlier_files = store.copy_files();
        match is_discarded {
            true => state.discard_entry(create_id(1)).unwrap(),
            false => refuse_entry(&mut state, create_id(1)),
        }
        let mut files = store.copy_files();
        let name = files.keys().find(|name| files[*name] != earlier_files[*name]).unwrap().clone();
        while files[&name].len() >= earlier_files[&name].len() {
            let state = open_state(&MemoryStore::from_files(files.clone()));
            let is_live = |number| state.find_entry(create_id(number)).unwrap().is_live();
            assert_eq!(is_live(1), is_live(3), "a journal of {} bytes", files[&name].len());
            files.get_mut(&name).unwrap().pop();
        }
    }
}

#[test]
fn supplied_id_that_is_blocked_at_its_submission_is_cancelled() {
    for is_supplied in [false, true] {
        let mut driver = Driver::create(&MemoryStore::default(), [create_entry(1, 10)]);
        let state = &mut driver.device.state;
        state.track_failures(true);
        refuse_entry(state, create_id(1));
        state.forget_refused_entry(create_id(1));
        let mut entry = create_entry(2, 10);
        entry.reference.is_supplied = is_supplied;
        let error_kind = state.enqueue_entry(entry).err().map(|error| error.kind);
        let cancellation = state.find_entry(create_id(2)).and_then(|it| it.get_cancellation());
        let expected = [!is_supplied, is_supplied].map(|it| it.then_some(ErrorKind::Blocked));
        assert_eq!([error_kind, cancellation], expected);
    }
}
