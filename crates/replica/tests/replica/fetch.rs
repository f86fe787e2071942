//! The requests that misses cause.

use std::sync::Arc;

use lazypage_core::{
    PageIndex, PageSet,
    script::{Script, Statement},
    wire::{Frame, HeldPages, Operation, Prefetch},
};
use lazypage_replica::{Fetch, FetchPlanner, MemoryStore, Miss, ReplicaState};

use crate::support::*;

/// A transaction at snapshot 1. The handle of each reply is its request.
struct Transaction {
    state: ReplicaState,
    planner: FetchPlanner<Prefetch>,
    arriving: PageSet,
    call_count: usize,
}

impl Transaction {
    fn begin() -> Self {
        let mut state = open_state(&MemoryStore::default());
        run_sync(&mut state, 1, &[]);
        Self {
            state,
            planner: FetchPlanner::new(create_snapshot(1)),
            arriving: PageSet::default(),
            call_count: 0,
        }
    }

    fn miss_page(&mut self, index: PageIndex) -> Fetch<Prefetch> {
        self.try_miss_page(index).expect("the page is neither resident nor arriving")
    }

    fn try_miss_page(&mut self, index: PageIndex) -> Option<Fetch<Prefetch>> {
        let (touched, arriving) = (&PageSet::default(), &self.arriving);
        let miss = Miss {
            index,
            touched,
            prelude_count: 0,
            is_pinned: false,
            accepts_rows: true,
            predicts_reads: false,
            arriving,
        };
        self.planner.take_fetch(&mut self.state, miss, &mut |operation, _| {
            self.call_count += 1;
            match operation {
                Operation::Fetch { lsn: Some(1), prefetch } => prefetch,
                other => panic!("expected a fetch at snapshot 1, found {other:?}"),
            }
        })
    }

    fn finish_fetch(&mut self, mut fetch: Fetch<Prefetch>, frames: Vec<Frame>) {
        for frame in frames {
            self.state.apply_transfer_frame(&mut fetch.transfer, frame).unwrap();
        }
        self.planner.finish_fetch(fetch);
    }
}

fn create_query(parameter_bytes: usize) -> Arc<Script> {
    let parameters = vec![vec![7; parameter_bytes].into()];
    let statement = Statement { parameters, ..Statement::new("SELECT ?") };
    Arc::new(Script { statements: vec![statement], ..Script::default() })
}

#[test]
fn misses_of_one_script_share_a_fetch_and_later_ones_fetch_by_index() {
    let mut transaction = Transaction::begin();
    transaction.planner.set_query(create_query(100_000));
    let fetch = transaction.miss_page(5);
    assert_eq!(fetch.stream.scripts, [(*create_query(1024)).clone()]);
    transaction.planner.keep_fetch(fetch);
    let fetch = transaction.miss_page(900);
    assert_eq!(transaction.call_count, 1);
    transaction.finish_fetch(fetch, vec![create_pages_frame([5], 1)]);
    let request = transaction.miss_page(900).stream;
    assert_eq!((request.scripts.len(), request.pages), (0, PageSet::from_iter([900])));
}

#[test]
fn truncated_script_is_sent_again_after_two_scattered_misses() {
    let mut transaction = Transaction::begin();
    transaction.planner.set_query(create_query(1));
    let fetch = transaction.miss_page(5);
    transaction.finish_fetch(fetch, vec![create_pages_frame([5, 6], 1), Frame::Truncated]);
    let script_counts = [1000, 2000, 3000].map(|it| transaction.miss_page(it).stream.scripts.len());
    assert_eq!(script_counts, [0, 0, 1]);
}

#[test]
fn script_omits_arriving_pages_and_is_sent_again_if_they_are_lost() {
    let mut transaction = Transaction::begin();
    transaction.planner.set_query(create_query(1));
    transaction.arriving = PageSet::from_iter([5, 6]);
    let fetch = transaction.miss_page(5);
    assert_eq!(fetch.stream.held, [HeldPages { lsn: 1, pages: transaction.arriving.clone() }]);
    transaction.finish_fetch(fetch, vec![create_pages_frame([7], 1)]);
    assert!(transaction.try_miss_page(5).is_none());
    transaction.arriving.clear();
    let request = transaction.miss_page(5).stream;
    assert_eq!(request.scripts.len(), 1);
    assert_eq!(request.held, [HeldPages { lsn: 1, pages: PageSet::from_iter([7]) }]);
}

#[test]
fn old_version_of_an_arriving_page_does_not_become_valid() {
    let mut transaction = Transaction::begin();
    let state = &mut transaction.state;
    let (_, mut transfer) = state.start_page_fetch(create_snapshot(0), [5, 6]);
    state.apply_transfer_frame(&mut transfer, create_pages_frame([5, 6], 0)).unwrap();
    transaction.planner.set_query(create_query(1));
    transaction.arriving = PageSet::from_iter([5]);
    let fetch = transaction.miss_page(5);
    transaction.finish_fetch(fetch, vec![Frame::Revalidated { changed: PageSet::default() }]);
    let pages = [5, 6].map(|index| read_page(&mut transaction.state, index, 1));
    assert_eq!(pages, [None, Some(create_content(6, 0))]);
}

#[test]
fn shortened_script_does_not_accept_rows() {
    let accepts_rows = [1024, 1025].map(|parameter_bytes| {
        let mut transaction = Transaction::begin();
        transaction.planner.set_query(create_query(parameter_bytes));
        transaction.miss_page(5).stream.accepts_rows
    });
    assert_eq!(accepts_rows, [true, false]);
}

#[test]
fn scan_requests_its_next_window_before_it_is_missed() {
    let mut transaction = Transaction::begin();
    let page_counts = [0, 1, 9, 41].map(|it| transaction.miss_page(it).stream.pages.len());
    assert_eq!((page_counts, transaction.call_count), ([1, 8, 32, 128], 5));
    assert_eq!(transaction.miss_page(169).stream.pages.min(), Some(169));
}
