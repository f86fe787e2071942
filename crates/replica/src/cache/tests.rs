//! Index journals that have valid checksums and inconsistent content.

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
