//! The rowid history of a volume whose earlier commits it has not seen.

use lazypage_core::script::{RowidChanges, RowidHistory};

#[test]
fn first_reserved_rowid_of_an_unknown_slot_counts_as_reused() {
    let mut history = RowidHistory::starting_at(1);
    for (lsn, block, expected) in [(2, 5, true), (3, 6, false), (4, 6, true)] {
        let mut changes = RowidChanges::create_empty();
        [1, i64::MAX].into_iter().for_each(|rowid| changes.add_delete("job", rowid));
        changes.add_reserved_insert("job", block << 44);
        history.apply_commit(lsn, &changes);
        assert_eq!(history.find_reused_since(lsn - 1).contains("job", block << 44), expected);
    }
}
