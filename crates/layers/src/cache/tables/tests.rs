use std::sync::atomic::Ordering::SeqCst;

use lazypage_core::SnapshotHash;
use proptest::{collection::vec, prelude::*};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::SharedFrames;

const PAGE_COUNT: u32 = 6;
/// One page size for each table of a test: part of a frame, a frame, and several frames.
const PAGE_SIZES: [usize; 3] = [512, 4096, 16384];

/// `history` tells apart pages that have the same index and version.
fn build_page(page_size: usize, history: u64, index: PageIndex, version: Lsn) -> RawPage {
    let key = history << 40 | u64::from(index) << 32 | version;
    let blocks =
        (0..page_size as u64 / 256).map(|block| (key ^ block << 56).to_le_bytes().repeat(32));
    RawPage { version, bytes: blocks.collect::<Vec<_>>().concat().into() }
}

fn create_budget(table_bytes: u64) -> Arc<TableBudget> {
    Arc::new(TableBudget::create(table_bytes, table_bytes).unwrap())
}

/// All tables have one volume id, as after the installation of a checkpoint.
fn create_table(budget: &Arc<TableBudget>) -> Arc<PageTable> {
    Arc::new(PageTable::new(budget.clone(), VolumeId::default(), 0, 0))
}

fn build_id(lsn: Lsn, hash_byte: u8) -> SnapshotId {
    SnapshotId { lsn, hash: SnapshotHash([hash_byte; 16]) }
}

#[test]
fn proposed_pages_are_served_only_after_their_own_commit() {
    let table = create_table(&create_budget(1 << 20));
    let build_page = |version| build_page(512, 0, 0, version);
    table.insert_page(0, 0, &build_page(0));
    table.propose_commit(build_id(1, 1), vec![(0, build_page(1).bytes)]);
    table.propose_commit(build_id(2, 1), vec![(0, build_page(2).bytes)]);
    assert_eq!(table.read_page(0, 0), Some(build_page(0)));
    assert_eq!(table.budget.arena.count_used_frames(), 1);
    table.apply_commit(build_id(1, 1), [0].into_iter());
    assert_eq!([table.read_page(0, 0), table.read_page(0, 1)], [None, Some(build_page(1))]);
    table.apply_commit(build_id(2, 9), [0].into_iter());
    assert_eq!((table.read_page(0, 2), table.find_version(0, 2)), (None, None));
    assert_eq!(table.find_version(0, 1), Some(build_page(1).bytes));
}

#[test]
fn shared_reads_below_the_floor_or_of_a_closed_table_are_not_confirmed() {
    let table = create_table(&create_budget(1 << 20));
    table.set_floor(5);
    assert_eq!([4, 5].map(|lsn| table.record_shared_reads(&[0], lsn)), [false, true]);
    table.close();
    assert!(!table.record_shared_reads(&[0], 5));
}

/// A table, and the versions of its pages in each snapshot.
struct Model {
    table: Arc<PageTable>,
    page_size: usize,
    versions: Vec<[Lsn; PAGE_COUNT as usize]>,
    is_closed: bool,
}

impl Model {
    fn new(budget: &Arc<TableBudget>, page_size: usize) -> Self {
        let versions = vec![[0; PAGE_COUNT as usize]];
        Self { table: create_table(budget), page_size, versions, is_closed: false }
    }

    fn get_page(&self, index: PageIndex, lsn: Lsn) -> RawPage {
        let version = self.versions[lsn as usize][index as usize];
        build_page(self.page_size, self.table.id, index, version)
    }

    /// Adds a commit that writes `indexes` to the model, and returns its LSN.
    fn push_commit(&mut self, indexes: &[PageIndex]) -> Lsn {
        let (mut head, lsn) = (self.versions[self.versions.len() - 1], self.versions.len() as Lsn);
        indexes.iter().for_each(|index| head[*index as usize] = lsn);
        self.versions.push(head);
        lsn
    }
}

/// Maps the arena as a worker does.
fn open_frames(budget: &TableBudget) -> SharedFrames {
    SharedFrames::open_read_only(budget.arena.get_descriptor().unwrap()).unwrap()
}

#[derive(Clone, Debug)]
enum Step {
    Read {
        lag: usize,
    },
    OwnCommit,
    /// Another leader's commit, after this node has proposed other pages for its LSN.
    ForeignCommit {
        has_lost_proposal: bool,
    },
    /// A restore, a truncation or a staged commit.
    ReplaceAllPages,
    /// A purge or an installed checkpoint. Views of the table remain.
    Close,
    /// A new volume, whose LSNs start again.
    Recreate,
    StorePrivatePage,
    /// An eviction pass whose thread is suspended before it has freed the evicted pages.
    BeginEviction,
    FinishEvictions,
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        20 => (0..5_usize).prop_map(|lag| Step::Read { lag }),
        8 => Just(Step::OwnCommit),
        4 => any::<bool>().prop_map(|has_lost_proposal| Step::ForeignCommit { has_lost_proposal }),
        1 => Just(Step::ReplaceAllPages),
        1 => Just(Step::Close),
        2 => Just(Step::Recreate),
        1 => Just(Step::StorePrivatePage),
        6 => Just(Step::BeginEviction),
        1 => Just(Step::FinishEvictions),
    ]
}

proptest! {
    #[test]
    #[cfg(target_os = "linux")]
    fn every_hit_is_the_version_of_its_snapshot_and_memory_is_bounded(
        steps in vec((generate_step(), 0..PAGE_SIZES.len(), 0..PAGE_COUNT), 0..200),
        table_bytes in prop::sample::select(&[20_000_u64, 150_000, 1 << 20]),
    ) {
        let budget = create_budget(table_bytes);
        let frames = open_frames(&budget);
        let mut models = PAGE_SIZES.map(|page_size| Model::new(&budget, page_size));
        let (mut private_pages, mut evicted_slots) = (Vec::new(), Vec::new());
        for (step, model_index, index) in steps {
            let model = &mut models[model_index];
            let wrong_page = build_page(model.page_size, 0, index, 0).bytes;
            match step {
                Step::Read { lag } => {
                    let lsn = (model.versions.len() - 1).saturating_sub(lag) as Lsn;
                    let expected = model.get_page(index, lsn);
                    match model.table.read_page(index, lsn) {
                        Some(page) => prop_assert_eq!(page, expected),
                        None => model.table.insert_page(index, lsn, &expected),
                    }
                }
                Step::Recreate => *model = Model::new(&budget, model.page_size),
                Step::StorePrivatePage => private_pages.extend(budget.arena.store_private_page(&wrong_page)),
                Step::BeginEviction => {
                    let table = budget.eviction_queue.lock().pop_front();
                    evicted_slots.extend(table.map(|table| budget.evict_from_table(table)));
                }
                Step::FinishEvictions => evicted_slots.clear(),
                _ if model.is_closed => {}
                Step::OwnCommit => {
                    let lsn = model.push_commit(&[index]);
                    let pages = vec![(index, model.get_page(index, lsn).bytes)];
                    model.table.propose_commit(build_id(lsn, 0), pages);
                    model.table.apply_commit(build_id(lsn, 0), [index].into_iter());
                }
                Step::ForeignCommit { has_lost_proposal } => {
                    let lsn = model.push_commit(&[index]);
                    if has_lost_proposal {
                        model.table.propose_commit(build_id(lsn, 1), vec![(index, wrong_page)]);
                    }
                    model.table.apply_commit(build_id(lsn, 0), [index].into_iter());
                }
                Step::ReplaceAllPages => {
                    let lsn = model.push_commit(&Vec::from_iter(0..PAGE_COUNT));
                    model.table.clear_slots(lsn);
                }
                Step::Close => {
                    model.table.close();
                    model.is_closed = true;
                }
            }
            let model = &models[model_index];
            let mut page = vec![0; model.page_size];
            for lsn in 0..model.versions.len() as Lsn {
                for index in 0..PAGE_COUNT {
                    if frames.read_page(model.table.share_snapshot(lsn), index, &mut page) {
                        prop_assert!(page == model.get_page(index, lsn).bytes, "page {index} at {lsn}");
                    }
                }
            }
            prop_assert!(budget.byte_count.load(Relaxed) <= table_bytes);
        }
        drop((models, private_pages, evicted_slots));
        prop_assert_eq!(budget.byte_count.load(Relaxed), 0);
        let arena = budget.arena.clone();
        drop(budget);
        prop_assert_eq!(arena.count_used_frames(), 0);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn worker_finds_recent_versions_and_those_that_the_node_has_read() {
    let budget = create_budget(1 << 20);
    let (frames, mut model) = (open_frames(&budget), Model::new(&budget, 4096));
    model.table.insert_page(0, 0, &model.get_page(0, 0));
    for _ in 0..100 {
        let lsn = model.push_commit(&[0]);
        model.table.propose_commit(build_id(lsn, 0), vec![(0, model.get_page(0, lsn).bytes)]);
        model.table.apply_commit(build_id(lsn, 0), [0].into_iter());
    }
    let is_hit = |lsn| frames.read_page(model.table.share_snapshot(lsn), 0, &mut [0; 4096]);
    assert_eq!([100, 99, 80, 3].map(is_hit), [true, true, true, false]);
    model.table.insert_page(0, 3, &model.get_page(0, 3));
    assert!(is_hit(3));
}

/// The commit `lsn` writes the page `lsn % PAGE_COUNT`. Other threads fill and evict meanwhile.
#[test]
#[cfg(target_os = "linux")]
fn concurrent_commits_and_evictions_give_a_worker_no_other_version() {
    const COMMIT_COUNT: Lsn = 20_000;
    const MIN_HIT_COUNT: u64 = 20_000;
    let budget = create_budget(60_000);
    let (frames, table) = (open_frames(&budget), create_table(&budget));
    let get_page = |index: PageIndex, lsn: Lsn| {
        let age = (lsn + Lsn::from(PAGE_COUNT - index)) % Lsn::from(PAGE_COUNT);
        build_page(16384, 0, index, lsn.saturating_sub(age))
    };
    let (head_lsn, hit_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let is_running =
        || head_lsn.load(SeqCst) < COMMIT_COUNT || hit_count.load(SeqCst) < MIN_HIT_COUNT;
    let read_pages = |seed| {
        let (mut random, mut page) = (StdRng::seed_from_u64(seed), vec![0; 16384]);
        while is_running() {
            let lsn = head_lsn.load(SeqCst).saturating_sub(random.random_range(0..3));
            let index = random.random_range(0..PAGE_COUNT);
            if frames.read_page(table.share_snapshot(lsn), index, &mut page) {
                hit_count.fetch_add(1, SeqCst);
                assert!(page == get_page(index, lsn).bytes, "page {index} at {lsn}");
            } else {
                table.insert_page(index, lsn, &get_page(index, lsn));
            }
        }
    };
    std::thread::scope(|scope| {
        let readers = [0, 1, 2].map(|seed| scope.spawn(move || read_pages(seed)));
        for lsn in (1..).take_while(|_| !readers.iter().all(|reader| reader.is_finished())) {
            let index = (lsn % Lsn::from(PAGE_COUNT)) as PageIndex;
            table.propose_commit(build_id(lsn, 0), vec![(index, get_page(index, lsn).bytes)]);
            table.apply_commit(build_id(lsn, 0), [index].into_iter());
            head_lsn.store(lsn, SeqCst);
        }
    });
}

#[test]
fn pages_across_several_huge_pages_reach_a_reader_that_mapped_them_earlier() {
    for page_size in PAGE_SIZES {
        let table = create_table(&create_budget(16 << 20));
        let arena = &table.budget.arena;
        let Some(descriptor) = arena.get_descriptor() else { return };
        let reader = SharedFrames::open_read_only(descriptor).unwrap();
        for frames in [&reader, &SharedFrames::create(1).unwrap()] {
            assert!(frames.mapping.address.addr().is_multiple_of(crate::HUGE_PAGE_BYTES));
        }
        let page_count = (3 * crate::HUGE_PAGE_BYTES / page_size.max(4096)) as u32;
        let mut page = vec![0; page_size];
        for index in 0..page_count {
            table.insert_page(index, 0, &build_page(page_size, 0, index, 0));
            for index in [index, index / 2] {
                assert!(reader.read_page(table.share_snapshot(0), index, &mut page));
                assert_eq!(page, build_page(page_size, 0, index, 0).bytes);
            }
        }
    }
}
