//! The opening of index journals, also of those with valid checksums and inconsistent content.

use super::*;
use crate::MemoryStore;

const PAGE: [u8; 4096] = [7; 4096];

/// The leading fields of [`Checkpoint`].
#[derive(Serialize)]
struct StoredCheckpoint<'a> {
    identity: Option<VolumeIdentity>,
    index: StoredIndex<'a>,
}

/// The stored fields of [`Index`].
#[derive(Serialize)]
struct StoredIndex<'a> {
    entries: &'a [(PageVersion, Entry)],
    use_count: u64,
    shared_lsn: Lsn,
}

fn create_entry(slot: u32) -> Entry {
    Entry { validity: Validity::Until(1), slot, checksum: compute_checksum(&PAGE), last_use: 0 }
}

/// Opens a page file of two slots, with a checkpoint of `entries` that is followed by `records`.
fn open_cache(entries: &[(PageVersion, Entry)], records: &[Record]) -> PageCache {
    let store = MemoryStore::from_files([("pages".to_owned(), PAGE.repeat(2))].into());
    let (mut journal, _) = Journal::open(&store, "index", decode_content).unwrap();
    let index = StoredIndex { entries, use_count: 0, shared_lsn: 1 };
    journal.write_checkpoint(&StoredCheckpoint { identity: None, index }).unwrap();
    records.iter().for_each(|record| journal.append(record).unwrap());
    PageCache::open(&store, None, 1 << 20).unwrap()
}

#[test]
fn slot_beyond_the_page_file_is_dropped_without_growing_the_slot_table() {
    for slot in [2, 1 << 20, u32::MAX] {
        let entries = vec![((0, 1), create_entry(1)), ((1, 1), create_entry(slot))];
        for mut cache in [open_cache(&entries, &[]), open_cache(&[], &[Record::Inserted(entries)])]
        {
            assert_eq!(cache.state.index.trim_slots(), 2);
            assert!(!cache.contains_page(1, 1));
            assert!(cache.read_page(0, 1, &mut [0; 4096]));
        }
    }
}

#[test]
fn duplicate_slot_or_page_version_has_one_entry() {
    for duplicate in [((1, 1), create_entry(1)), ((0, 1), create_entry(0))] {
        let cache = open_cache(&[((0, 1), create_entry(1)), duplicate], &[]);
        assert_eq!(cache.get_page_count(), 1);
    }
}

#[test]
fn maximum_use_count_does_not_overflow() {
    let mut cache = open_cache(&[((0, 1), Entry { last_use: u64::MAX, ..create_entry(0) })], &[]);
    assert!(cache.read_page(0, 1, &mut [0; 4096]));
}

#[test]
fn record_with_all_page_indexes_is_applied_to_the_resident_pages() {
    let mut pages = PageSet::default();
    pages.insert_range(..);
    let mut changed = pages.clone();
    changed.remove(0);
    let entries =
        [0, 1].map(|slot| ((slot, 1), Entry { validity: Validity::Shared, ..create_entry(slot) }));
    for record in [
        Record::Summarized { since: 1, until: 2, changed: changed.clone() },
        Record::Revalidated { held: vec![HeldPages { lsn: 1, pages }], changed, lsn: 2 },
    ] {
        let mut cache = open_cache(&entries, &[record]);
        // Each lookup of a revalidation advances the use count.
        assert!(cache.state.index.advance_use_count() <= 3);
        assert_eq!([0, 1].map(|index| cache.contains_page(index, 2)), [true, false]);
    }
}

#[test]
fn reopening_rebuilds_the_derived_fields_and_replays_few_records() {
    const PAGE_COUNT: u32 = 4000;
    let store = MemoryStore::default();
    let mut cache = PageCache::open(&store, None, 1 << 30).unwrap();
    let create_page = |index, version| Page { index, version, content: PAGE.to_vec().into() };
    let pages = Vec::from_iter((0..PAGE_COUNT).map(|index| create_page(index, 1)));
    cache.insert_pages(&pages, 1).unwrap();
    for lsn in 2..400 {
        let index = lsn as u32 * 7919 % PAGE_COUNT;
        let changed = PageSet::from_iter([index]);
        let held = cache.describe_held(&(index / 2..index + 1).step_by(9).collect(), lsn);
        cache.apply_revalidation(held, changed.clone(), lsn);
        if lsn % 3 == 0 {
            cache.apply_summary(lsn - 3, lsn, changed);
        }
        cache.insert_pages(&[create_page(index, lsn)], lsn).unwrap();
        let checkpoint_bytes = lazypage_core::format::encode_value(&cache.state).len() as u64;
        assert!(cache.journal.get_length() < checkpoint_bytes * 9 / 8 + (20 << 10), "LSN {lsn}");
        if lsn % 130 != 0 {
            continue;
        }
        // Only a checkpoint stores a removal.
        cache.remove_hidden_versions(lsn);
        cache.write_checkpoint().unwrap();
        let describe_cache = |cache: &mut PageCache| {
            let slots = cache.state.index.find_free_slots(100);
            let unshared = cache.list_pages_after(Some(lsn - 2), usize::MAX);
            let held = cache.describe_held(&(0..PAGE_COUNT).collect(), lsn);
            (slots, unshared, held, cache.find_oldest_unverified(lsn), cache.get_page_count())
        };
        let mut reopened = PageCache::open(&store, None, 1 << 30).unwrap();
        assert_eq!(describe_cache(&mut reopened), describe_cache(&mut cache), "LSN {lsn}");
    }
}

#[test]
fn pages_of_an_unfinished_recording_exceed_the_limit_until_it_ends() {
    let (store, byte_limit) = (MemoryStore::default(), 16 * PAGE.len() as u64);
    let create_page = |index| Page { index, version: 1, content: PAGE.to_vec().into() };
    let mut cache = PageCache::open(&store, None, byte_limit).unwrap();
    cache.set_recording(true);
    cache.insert_pages(&Vec::from_iter((0..100).map(create_page)), 1).unwrap();
    drop(cache);

    let mut cache = PageCache::open(&store, None, byte_limit).unwrap();
    assert!((0..100).all(|index| cache.read_page(index, 1, &mut [0; 4096])));
    cache.end_extension();
    assert!(cache.page_file.get_length().unwrap() <= byte_limit);
    cache.insert_pages(&Vec::from_iter((100..200).map(create_page)), 1).unwrap();
    assert!(cache.get_page_count() <= 16);
}
