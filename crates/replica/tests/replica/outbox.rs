//! Ordering, blocking and retrying of entries.

use std::collections::HashSet;

use lazypage_core::{
    ErrorKind, Outcome, TransactionId, error, script::RowidRange, wire::WriteBody,
};
use lazypage_replica::{MemoryStore, ReplicaState, UploadStep, WriteMode, derive_retry_id};

use crate::support::*;

/// Queues entries 1, 2 and 3, of which 3 writes the same row as 1.
fn create_state(store: &MemoryStore) -> ReplicaState {
    let mut state = open_state(store);
    run_sync(&mut state, 1, &[]);
    for (number, row_hash) in [(1, 10), (2, 20), (3, 10)] {
        state.enqueue_entry(create_entry(number, row_hash), &[], false).unwrap();
    }
    state
}

fn refuse_entry(state: &mut ReplicaState, id: TransactionId) {
    state.apply_outcome(id, Outcome::Refused(error!(Conflict, "changed")));
}

fn list_error_kinds(state: &ReplicaState) -> Vec<Option<ErrorKind>> {
    state.get_entries().iter().map(|entry| entry.get_error().map(|error| error.kind)).collect()
}

/// Sends every undecided entry, and returns the kind of each that is a cancellation.
fn send_entries(state: &mut ReplicaState) -> Vec<Option<ErrorKind>> {
    let UploadStep::Send(batch) = state.plan_upload(&HashSet::new(), None) else {
        panic!("an entry is undecided");
    };
    let get_cancellation = |body| match body {
        WriteBody::Cancel(kind) => Some(kind),
        _ => None,
    };
    state
        .build_writes(&batch)
        .unwrap()
        .into_iter()
        .map(|write| get_cancellation(write.body))
        .collect()
}

fn block_entry(state: &mut ReplicaState, id: TransactionId) {
    state.apply_outcome(id, Outcome::Refused(error!(Blocked, "cancelled")));
}

#[test]
fn later_exchange_names_its_predecessor_and_requirements() {
    let mut state = create_state(&MemoryStore::default());
    let UploadStep::Send(batch) = state.plan_upload(&HashSet::from([create_id(1)]), None) else {
        panic!("entries 2 and 3 can be sent");
    };
    let writes = state.build_writes(&batch).unwrap();
    assert_eq!(writes[0].after.map(|after| after.id), Some(create_id(1)));
    assert_eq!((writes[0].requires.len(), writes[1].after), (0, None));
    assert_eq!(writes[1].requires[0].id, create_id(1));
    assert!(state.discard_entry(create_id(2)).is_err(), "a sent entry may have been applied");
}

#[test]
fn refusal_cancels_only_dependent_entries_and_leaves_them_undecided() {
    let store = MemoryStore::default();
    refuse_entry(&mut create_state(&store), create_id(1));
    let mut state = open_state(&store);
    assert_eq!(list_error_kinds(&state), [Some(ErrorKind::Conflict), None, None]);
    assert_eq!(state.iterate_live_entries().count(), 1);
    assert_eq!(send_entries(&mut state), [None, Some(ErrorKind::Blocked)]);
}

#[test]
fn retry_derives_the_ids_of_recorded_refusals_and_brings_blocked_entries_along() {
    for is_blocked in [false, true] {
        let mut state = create_state(&MemoryStore::default());
        refuse_entry(&mut state, create_id(1));
        let mut dependent_id = create_id(3);
        if is_blocked {
            block_entry(&mut state, dependent_id);
            dependent_id = derive_retry_id(dependent_id);
        }
        let id = state.retry_entry(create_id(1), false).unwrap();
        assert_eq!(id, derive_retry_id(create_id(1)));
        assert_eq!(list_ids(&state), [create_id(2), id, dependent_id]);
        assert_eq!(send_entries(&mut state), [None; 3]);
        assert_eq!(state.get_entries()[2].requires[0].id, id);
    }
}

#[test]
fn forced_retry_leaves_dependent_entries_cancelled() {
    let mut state = create_state(&MemoryStore::default());
    refuse_entry(&mut state, create_id(1));
    state.retry_entry(create_id(1), true).unwrap();
    assert_eq!(send_entries(&mut state), [None, Some(ErrorKind::Blocked), None]);
    assert_eq!(state.get_entries()[2].mode, WriteMode::Script);
}

#[test]
fn entry_does_not_wait_for_a_refusal_that_the_server_never_recorded() {
    let mut state = create_state(&MemoryStore::default());
    send_entries(&mut state);
    state.apply_outcome(create_id(1), Outcome::Refused(error!(StaleSnapshot, "moved")));
    state.forget_refused_entry(create_id(1));
    assert_eq!(send_entries(&mut state), [None, Some(ErrorKind::Blocked)]);
}

#[test]
fn reset_keeps_every_undecided_entry_and_no_page() {
    let mut state = create_state(&MemoryStore::default());
    run_sync(&mut state, 2, &[0]);
    state.schedule_reset();
    assert!(state.reset_if_due().unwrap());
    assert_eq!(list_error_kinds(&state), [Some(ErrorKind::VolumeRecreated); 3]);
    assert_eq!((state.get_snapshot(), state.get_cache().get_page_count()), (None, 0));
}

#[test]
fn discarded_entry_stays_until_the_server_has_refused_it() {
    let store = MemoryStore::default();
    create_state(&store).discard_entry(create_id(1)).unwrap();
    let mut state = open_state(&store);
    let cancellation = Some(ErrorKind::Blocked);
    assert_eq!(send_entries(&mut state), [cancellation, None, cancellation]);
    block_entry(&mut state, create_id(1));
    assert_eq!(list_ids(&state), [create_id(2), create_id(3)]);
}

#[test]
fn new_entry_does_not_require_one_that_is_being_cancelled() {
    let mut state = create_state(&MemoryStore::default());
    refuse_entry(&mut state, create_id(1));
    state.enqueue_entry(create_entry(4, 10), &[], true).unwrap();
    assert_eq!(state.get_entries()[3].requires, [state.get_entries()[1].reference]);
}

#[test]
fn chain_of_ordered_entries_names_one_requirement_each() {
    let mut state = open_state(&MemoryStore::default());
    for number in 1..=5 {
        state.enqueue_entry(create_entry(number, number.into()), &[], true).unwrap();
    }
    assert_eq!(state.get_entries()[4].requires, [state.get_entries()[3].reference]);
}

/// The server would reject every exchange that carries it, and a sent write cannot be discarded.
#[test]
fn recording_that_requires_too_many_writes_is_cancelled() {
    let mut state = open_state(&MemoryStore::default());
    let row_hashes = 0..=lazypage_core::limits::MAX_REQUIRED_WRITES as u64;
    for row_hash in row_hashes.clone() {
        let mut entry = create_entry(0, row_hash);
        entry.reference.id.0 = u128::from(row_hash).to_le_bytes();
        state.enqueue_entry(entry, &[], false).unwrap();
    }
    let mut unrecorded = create_entry(1, 0);
    unrecorded.is_recorded = false;
    let mut recording = unrecorded.script.as_deref().unwrap().clone();
    recording.write_set.row_hashes = row_hashes.collect();
    state.enqueue_entry(unrecorded, &[], false).unwrap();

    state.amend_script(create_id(1), recording, &[]);
    let cancellation = state.find_entry(create_id(1)).unwrap().get_cancellation();
    assert_eq!(cancellation, Some(ErrorKind::LimitExceeded));
}

#[test]
fn writes_are_refused_while_too_many_reassigned_rowids_are_unreported() {
    let mut state = open_state(&MemoryStore::default());
    let mut entry = create_entry(1, 0);
    let create_range = |first| RowidRange { first, last: first, ..RowidRange::default() };
    let script = std::sync::Arc::make_mut(entry.script.as_mut().unwrap());
    script.rowids.pinned = (0..1025).map(create_range).collect();
    state.enqueue_entry(entry, &[], false).unwrap();
    let outcome = Outcome::Committed { snapshot: Default::default(), rows: Default::default() };
    state.apply_outcome(create_id(1), outcome);

    let error = state.enqueue_entry(create_entry(2, 0), &[], false).unwrap_err();
    assert_eq!(error.kind, ErrorKind::LimitExceeded);
    assert_eq!(state.take_reassigned_rowids().len(), 1025);
    state.enqueue_entry(create_entry(2, 0), &[], false).unwrap();
}
