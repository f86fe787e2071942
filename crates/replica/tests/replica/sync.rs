//! Moves between snapshots, the cache's validity ranges, leases and read-ahead.

use lazypage_core::{
    ErrorKind, Outcome, PageContent, PageDelta, PageSet,
    limits::MAX_HELD_GROUPS,
    wire::{FetchedPage, Frame, HeldPages},
};
use lazypage_replica::{MemoryStore, ReadAhead, ReplicaState};
use proptest::prelude::*;

use crate::support::*;

#[test]
fn interrupted_sync_keeps_old_snapshot_and_its_progress() {
    let store = MemoryStore::default();
    let mut state = open_state(&store);
    run_sync(&mut state, 1, &[0, 1]);
    drop(receive_sync(&mut state, 5, &[1]));
    drop(state);

    let mut state = open_state(&store);
    assert_eq!(state.get_lsn(), Some(1));
    assert_eq!(read_page(&mut state, 1, 1), Some(create_content(1, 1)));
    let (request, _attempt) = state.start_sync(6, 0, &[]);
    assert_eq!(request.prefetch.held, [HeldPages { lsn: 5, pages: PageSet::from_iter([0, 1]) }]);
}

#[test]
fn undeclared_pages_are_misses_until_a_summary_covers_them() {
    let mut state = open_state(&MemoryStore::default());
    run_sync(&mut state, 1, &Vec::from_iter(0..1500));
    let (request, _) = state.start_sync(9, 0, &[]);
    assert!(request.prefetch.held.is_empty() && request.summary_byte_limit > 0);
    run_sync(&mut state, 2, &[]);
    assert_eq!(read_page(&mut state, 7, 2), None);

    assert_eq!(state.get_cache().find_oldest_unverified(2), Some(1));
    state.get_cache().apply_summary(1, 2, PageSet::from_iter([8]));
    assert_eq!(read_page(&mut state, 7, 2), Some(create_content(7, 1)));
    assert_eq!(read_page(&mut state, 8, 2), None);
    assert_eq!(state.get_cache().find_oldest_unverified(2), None);
}

#[test]
fn summary_that_starts_after_the_verified_lsn_proves_nothing() {
    let mut state = open_state(&MemoryStore::default());
    run_sync(&mut state, 1, &[3]);
    state.get_cache().apply_summary(2, 3, PageSet::default());
    assert_eq!(read_page(&mut state, 3, 3), None);
}

#[test]
fn fetch_of_pages_that_changed_in_many_syncs_stays_within_the_group_limit() {
    let mut state = open_state(&MemoryStore::default());
    let indexes = 0..MAX_HELD_GROUPS as u32 + 100;
    run_sync(&mut state, 1, &Vec::from_iter(indexes.clone()));
    for (lsn, index) in (1..).zip(indexes.clone()) {
        state.get_cache().apply_summary(lsn, lsn + 1, PageSet::from_iter([index]));
    }
    let (snapshot, pages) = (create_snapshot(5000), PageSet::from_iter(indexes.clone()));
    let (by_index, _) = state.start_page_fetch(snapshot, indexes);
    let (by_query, _) = state.start_query_fetch(snapshot, Some(0), &pages, &PageSet::default());
    assert_eq!([by_index.held.len(), by_query.held.len()], [MAX_HELD_GROUPS; 2]);
    assert_eq!(by_index.pages, pages);
}

#[test]
fn hold_keeps_old_pages_and_their_lease() {
    let mut state = open_state(&MemoryStore::default());
    run_sync(&mut state, 1, &[0]);
    let hold = state.hold_snapshot(1);
    run_sync(&mut state, 2, &[0]);
    assert_eq!(read_page(&mut state, 0, 1), Some(create_content(0, 1)));
    assert!(state.list_releasable_leases().is_empty());

    drop(hold);
    state.reclaim_space();
    assert_eq!(state.get_cache().get_page_count(), 1);
    assert_eq!(state.list_releasable_leases(), [1]);
}

#[test]
fn lease_of_an_attempt_is_released_only_after_it_is_abandoned() {
    let mut state = open_state(&MemoryStore::default());
    let attempt = receive_sync(&mut state, 4, &[]);
    assert!(state.list_releasable_leases().is_empty());
    drop(attempt);
    assert_eq!(state.list_releasable_leases(), [4]);
}

#[test]
fn snapshots_never_go_backwards() {
    let mut state = open_state(&MemoryStore::default());
    let slow_attempt = receive_sync(&mut state, 3, &[]);
    run_sync(&mut state, 5, &[]);
    assert_eq!(state.finish_sync(slow_attempt).unwrap().id.lsn, 5);

    let (_, mut attempt) = state.start_sync(9, 0, &[]);
    let error = state.apply_sync_frame(&mut attempt, Frame::Snapshot(create_snapshot(4)));
    assert_eq!(error.unwrap_err().kind, ErrorKind::VolumeRecreated);
}

#[test]
fn move_waits_for_writes_that_the_snapshot_may_include() {
    let mut state = open_state(&MemoryStore::default());
    run_sync(&mut state, 1, &[]);
    let mut sent = create_entry(1, 1);
    sent.is_sent = true;
    state.enqueue_entry(sent).unwrap();
    let attempt = receive_sync(&mut state, 2, &[]);
    state.enqueue_entry(create_entry(2, 2)).unwrap();
    assert!(!state.can_finish_sync(&attempt));

    let outcome = Outcome::Committed { snapshot: create_snapshot(2).id, rows: Default::default() };
    state.apply_outcome(create_id(1), outcome);
    assert!(state.can_finish_sync(&attempt));
    state.finish_sync(attempt).unwrap();
    assert_eq!(list_ids(&state), [create_id(2)]);
}

#[test]
fn sync_that_began_before_a_pin_does_not_move_the_replica() {
    let mut state = open_state(&MemoryStore::default());
    let attempt = receive_sync(&mut state, 1, &[]);
    state.set_pin("jobs", Some(Default::default())).unwrap();
    assert!(state.needs_pin_trace(&attempt));
    let attempt = receive_sync(&mut state, 2, &[]);
    assert!(!state.needs_pin_trace(&attempt));
}

proptest! {
    /// A power loss keeps the index records of an interrupted sync, and only some of its pages.
    #[test]
    fn sync_with_pins_declares_only_readable_pages(
        lost_slots in prop::collection::btree_set(0..12usize, 1..12),
    ) {
        let store = MemoryStore::default();
        let mut state = open_state(&store);
        state.set_pin("jobs", Some(Default::default())).unwrap();
        run_sync(&mut state, 1, &Vec::from_iter(0..6));
        drop(receive_sync(&mut state, 2, &Vec::from_iter(3..9)));
        let mut files = store.copy_files();
        for slot in lost_slots {
            files.get_mut("pages").unwrap()[slot * PAGE_BYTES..][..PAGE_BYTES].fill(0xee);
        }
        let mut state = open_state(&MemoryStore::from_files(files));
        for group in state.start_sync(9, 0, &[]).0.prefetch.held {
            for index in group.pages.iter() {
                prop_assert!(read_page(&mut state, index, group.lsn).is_some(), "page {index}");
            }
        }
    }
}

#[test]
fn delta_is_applied_only_to_its_own_base() {
    let mut state = open_state(&MemoryStore::default());
    run_sync(&mut state, 1, &[0, 1]);
    let create_delta = |index, base_index| {
        let delta =
            PageDelta::encode(&create_content(base_index, 1), &create_content(base_index, 2));
        let content = PageContent::Delta { base_lsn: 1, delta: delta.unwrap() };
        FetchedPage { index, version: 2, content }
    };
    let (_, mut transfer) = state.start_page_fetch(create_snapshot(2), 0..3);
    let frame = Frame::Pages(vec![create_delta(0, 0), create_delta(1, 77), create_delta(2, 2)]);
    state.apply_transfer_frame(&mut transfer, frame).unwrap();
    let pages = [0, 1, 2].map(|index| read_page(&mut state, index, 2));
    assert_eq!(pages, [Some(create_content(0, 2)), None, None]);
}

#[test]
fn cache_stays_within_its_limit_and_keeps_pinned_pages() {
    let store = MemoryStore::default();
    let mut state = ReplicaState::open(&store, "volume", 64 * PAGE_BYTES as u64).unwrap();
    run_sync(&mut state, 1, &[5]);
    state.get_cache().get_working_set().pin_page(5);
    let (_, mut transfer) = state.start_page_fetch(create_snapshot(1), 0..0);
    for start in (100..1000).step_by(10) {
        let frame = create_pages_frame(start..start + 10, 1);
        state.apply_transfer_frame(&mut transfer, frame).unwrap();
    }
    assert!(store.copy_files()["pages"].len() <= 66 * PAGE_BYTES);
    assert_eq!(read_page(&mut state, 5, 1), Some(create_content(5, 1)));
    assert_eq!(read_page(&mut state, 999, 1), Some(create_content(999, 1)));
    assert_eq!(read_page(&mut state, 100, 1), None);
}

#[test]
fn read_ahead_grows_only_for_sequential_misses() {
    let mut read_ahead = ReadAhead::default();
    let ranges = [10, 5000, 11, 900, 21, 53].map(|index| read_ahead.choose_range(index, 100));
    assert_eq!(ranges, [10..11, 5000..5001, 11..19, 900..901, 21..53, 53..153]);
}

#[test]
fn interrupted_sync_with_a_summary_declares_only_the_pages_that_arrived() {
    let mut state = open_state(&MemoryStore::default());
    run_sync(&mut state, 1, &Vec::from_iter(0..1500));
    for lsn in [2, 3] {
        state.get_cache().apply_summary(1, lsn, PageSet::from_iter([8]));
        drop(receive_sync(&mut state, lsn, if lsn == 2 { &[9999] } else { &[] }));
    }
    let expected = HeldPages { lsn: 3, pages: PageSet::from_iter([9999]) };
    assert_eq!(state.start_sync(9, 0, &[]).0.prefetch.held, [expected]);
}

proptest! {
    /// Fetches, summaries, syncs and restarts in any order, against a model of the history.
    #[test]
    fn cache_never_returns_another_version(
        commits in prop::collection::vec(prop::collection::btree_set(0..6u32, 0..3), 12),
        steps in prop::collection::vec((0..5u8, 0..6u32, 1..=12u64, 1..=12u64), 1..60),
    ) {
        let find_version = |index: u32, lsn: u64| {
            (1..=lsn).rev().find(|&lsn| commits[lsn as usize - 1].contains(&index)).unwrap_or(0)
        };
        let summarize = |since, until| (0..6).filter(|&i| find_version(i, until) > since).collect();
        let store = MemoryStore::default();
        let open = || ReplicaState::open(&store, "volume", 8 * PAGE_BYTES as u64).unwrap();
        let mut state = open();
        run_sync(&mut state, 0, &[]);
        for (kind, index, since, lsn) in steps {
            let (prefetch, mut transfer) = state.start_page_fetch(create_snapshot(lsn), [index]);
            let frame = match (kind, prefetch.held.first()) {
                (0, Some(held)) => Frame::Revalidated { changed: summarize(held.lsn, lsn) },
                (0 | 1, _) => create_pages_frame([index], find_version(index, lsn)),
                _ => Frame::Truncated,
            };
            state.apply_transfer_frame(&mut transfer, frame).unwrap();
            match kind {
                2 | 3 => state.get_cache().apply_summary(since, lsn, summarize(since, lsn)),
                4 => state = open(),
                _ => {}
            }
            for (index, lsn) in (0..6).flat_map(|index| (0..=12).map(move |lsn| (index, lsn))) {
                let expected = create_content(index, find_version(index, lsn));
                prop_assert!(read_page(&mut state, index, lsn).is_none_or(|page| page == expected));
            }
        }
    }
}
