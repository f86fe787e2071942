//! Row fates, compared with a model that gives each inserted row a number.

use std::collections::BTreeMap;

use lazypage_core::{
    Lsn,
    script::{
        KeyCatalog, KeyCoverage, KeyHistory, KeyList, KeyPrecision, MAX_KEY_RANGE_COUNT, RowFate,
        RowidSet, StoredKeyList, TableChange, TableKeys, Value,
    },
};
use proptest::{prelude::*, sample::Index};

const NAMES: [&str; 3] = ["job", "note", "part"];

/// For each table name and rowid: the LSN that inserted the row, which serves as its number.
type Database = BTreeMap<&'static str, BTreeMap<i64, Lsn>>;

#[derive(Clone, Debug)]
enum Operation {
    /// Deletes the rows of the first rowids, and inserts those of the second that are free.
    ChangeRows(Vec<i64>, Vec<i64>),
    /// Renames the table, and any table that has the other name the other way.
    SwapNames(usize),
    DropTable,
    Restore(Index),
    /// Deletes a row without listing it.
    DeleteUnlisted(i64),
}

/// Without `has_table_changes`, every name keeps its table and every list is complete.
fn generate_operations(has_table_changes: bool) -> impl Strategy<Value = Vec<(usize, Operation)>> {
    let rowids = || prop::collection::vec(0..6i64, 0..4);
    let change_rows = (rowids(), rowids()).prop_map(|(old, new)| Operation::ChangeRows(old, new));
    let operation = match has_table_changes {
        false => change_rows.boxed(),
        true => prop_oneof![
            12 => change_rows,
            2 => (0..NAMES.len()).prop_map(Operation::SwapNames),
            1 => Just(Operation::DropTable),
            1 => any::<Index>().prop_map(Operation::Restore),
            1 => (0..6i64).prop_map(Operation::DeleteUnlisted),
        ]
        .boxed(),
    };
    prop::collection::vec((0..NAMES.len(), operation), 0..40)
}

/// Appends the snapshot that `operation` makes, and returns its list.
fn apply_operation(
    snapshots: &mut Vec<Database>,
    name: &'static str,
    operation: Operation,
) -> KeyList {
    let (lsn, mut list) = (snapshots.len() as Lsn, KeyList::create_empty());
    let mut database = snapshots[snapshots.len() - 1].clone();
    match operation {
        Operation::ChangeRows(deleted, inserted) => {
            let keys = list.get_table_mut(name);
            if !database.contains_key(name) {
                keys.change = TableChange::Created;
            }
            let rows = database.entry(name).or_default();
            keys.deleted.rowids =
                deleted.into_iter().filter(|id| rows.remove(id).is_some()).collect();
            keys.inserted.rowids =
                inserted.into_iter().filter(|id| *rows.entry(*id).or_insert(lsn) == lsn).collect();
        }
        Operation::SwapNames(index) => {
            let renames = [(name, NAMES[index]), (NAMES[index], name)];
            for (old, new, rows) in renames.map(|(old, new)| (old, new, database.remove(old))) {
                if let Some(rows) = rows {
                    database.insert(new, rows);
                    list.get_table_mut(new).change = TableChange::RenamedFrom(old.to_uppercase());
                }
            }
        }
        Operation::DropTable => {
            if database.remove(name).is_some() {
                list.get_table_mut(name).change = TableChange::Dropped;
            }
        }
        Operation::Restore(index) => {
            database = index.get(snapshots).clone();
            list.coverage = KeyCoverage::Restore { to_lsn: index.index(snapshots.len()) as Lsn };
        }
        Operation::DeleteUnlisted(rowid) => {
            database.get_mut(name).and_then(|rows| rows.remove(&rowid));
            list.coverage = KeyCoverage::Unknown;
        }
    }
    snapshots.push(database);
    list
}

/// Returns, for each row of each view whose rowid has a row at the head: its fate, its number and the
/// number of the row at the head.
fn list_fates(operations: Vec<(usize, Operation)>) -> Vec<(RowFate, Lsn, Lsn)> {
    let (mut snapshots, mut history) = (vec![Database::new()], KeyHistory::default());
    for (lsn, (name_index, operation)) in (1..).zip(operations) {
        history.apply_commit(lsn, apply_operation(&mut snapshots, NAMES[name_index], operation));
    }
    let (head, mut results) = (&snapshots[snapshots.len() - 1], Vec::new());
    let all_fates = Vec::from_iter((0..snapshots.len() as Lsn).map(|lsn| history.find_fates(lsn)));
    for (view_lsn, (view, fates)) in (0..).zip(snapshots.iter().zip(&all_fates)) {
        for (name, rows) in view {
            results.extend(rows.iter().filter_map(|(rowid, number)| {
                let (fate, new_number) =
                    (fates.get_fate(name, *rowid), *head.get(name)?.get(rowid)?);
                if let RowFate::Replaced(lsn) = fate {
                    // A resolution accepts the row as of `lsn`, and its write must then commit.
                    let accepted_fate = all_fates[lsn as usize].get_fate(name, *rowid);
                    assert!(lsn > view_lsn && !matches!(accepted_fate, RowFate::Replaced(_)));
                }
                Some((fate, *number, new_number))
            }));
        }
    }
    results
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn fates_are_exact_if_all_lists_are_complete(operations in generate_operations(false)) {
        for (fate, old_number, new_number) in list_fates(operations) {
            let is_kept = old_number == new_number;
            prop_assert_eq!(fate, if is_kept { RowFate::Kept } else { RowFate::Replaced(new_number) });
        }
    }

    #[test]
    fn another_row_is_never_kept(operations in generate_operations(true)) {
        for (fate, old_number, new_number) in list_fates(operations) {
            prop_assert!(old_number == new_number || fate != RowFate::Kept);
        }
    }

    #[test]
    fn another_row_is_replaced_unless_a_commit_is_unlisted(mut operations in generate_operations(true)) {
        operations.retain(|(_, operation)| !matches!(operation, Operation::DeleteUnlisted(_)));
        for (fate, old_number, new_number) in list_fates(operations) {
            prop_assert!(old_number == new_number || matches!(fate, RowFate::Replaced(_)), "{fate:?} {old_number} {new_number}");
        }
    }

    #[test]
    fn widened_set_is_a_superset_and_round_trips(
        rowids in prop::collection::vec(prop_oneof![-40..40i64, any::<i64>(), Just(i64::MIN), Just(i64::MAX)], 0..40),
        max_range_count in 1..30usize,
    ) {
        let exact = RowidSet::from_iter(rowids.clone());
        let mut widened = exact.clone();
        let has_changed = widened.widen(max_range_count);
        prop_assert_eq!(has_changed, widened != exact);
        prop_assert_eq!(widened.count_ranges(), exact.count_ranges().min(max_range_count));
        prop_assert!(rowids.iter().all(|rowid| widened.contains(*rowid)));
        prop_assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&widened)?), Ok(widened));
    }
}

/// Returns an entry in which rowid 1 is in the sets whose initials `sets` has.
fn create_keys(name: &str, change: TableChange, sets: &str) -> TableKeys {
    let mut keys = TableKeys { name: name.into(), change, ..TableKeys::default() };
    for (initial, set) in
        [('i', &mut keys.inserted), ('d', &mut keys.deleted), ('r', &mut keys.rewritten)]
    {
        set.rowids = sets.contains(initial).then_some(1).into_iter().collect();
    }
    keys
}

fn create_list(name: &str, change: TableChange, sets: &str) -> KeyList {
    KeyList { tables: vec![create_keys(name, change, sets)], ..KeyList::create_empty() }
}

/// Returns the fate of rowid 1 of `job`, which LSN 1 inserts, after `lists`.
fn find_fate(lists: impl IntoIterator<Item = KeyList>) -> RowFate {
    let mut history = KeyHistory::default();
    history.apply_commit(1, create_list("job", TableChange::Created, "i"));
    (2..).zip(lists).for_each(|(lsn, list)| history.apply_commit(lsn, list));
    history.find_fates(1).get_fate("job", 1)
}

#[test]
fn fates_follow_renames_rebuilds_and_restores() {
    use {
        RowFate::*,
        TableChange::{Created, Dropped},
    };
    let change = |name, sets| create_list(name, TableChange::None, sets);
    let rename = |old: &str, new| create_list(new, TableChange::RenamedFrom(old.into()), "");
    let restore =
        |to_lsn| KeyList { coverage: KeyCoverage::Restore { to_lsn }, tables: Vec::new() };
    let (create, drop) =
        (|name| create_list(name, Created, ""), |name| create_list(name, Dropped, ""));
    let cases = [
        (vec![change("job", "r")], Rewritten),
        (vec![create_list("note", TableChange::Rewritten, "di")], Kept),
        (vec![rename("job", "old"), rename("old", "job")], Kept),
        (vec![rename("job", "old"), change("old", "di"), rename("old", "job")], Replaced(4)),
        (vec![create("new"), change("new", "ir"), drop("job"), rename("new", "job")], Rewritten),
        (vec![create("new"), change("new", "i"), drop("job"), rename("new", "job")], Replaced(5)),
        (vec![rename("job", "old"), rename("note", "job")], Replaced(3)),
        (
            vec![change("note", "ir"), change("note", "r"), drop("job"), rename("note", "job")],
            Rewritten,
        ),
        (
            vec![change("note", "i"), change("note", "r"), drop("job"), rename("note", "job")],
            Replaced(5),
        ),
        (vec![change("note", ""), drop("job"), rename("note", "job"), restore(2)], Rewritten),
        (vec![rename("job", "old"), rename("note", "job"), restore(1)], Rewritten),
        (vec![rename("job", "old"), rename("note", "job"), drop("job"), restore(3)], Replaced(5)),
        (vec![rename("job", "old"), create("job"), change("job", "ir")], Rewritten),
        (vec![change("job", "di"), drop("job"), create("job"), change("job", "ir")], Replaced(5)),
        (vec![drop("job"), create_list("job", Created, "i")], Replaced(3)),
        (vec![KeyList::default()], Rewritten),
        (vec![KeyList::default(), change("job", "i")], Replaced(3)),
        (vec![change("job", "d"), KeyList::default()], Replaced(3)),
        (vec![change("job", "di"), restore(1)], Rewritten),
        (vec![change("job", "di"), change("job", "d"), restore(2)], Replaced(4)),
        (vec![restore(0), create_list("job", Created, "i")], Replaced(3)),
    ];
    for (index, (lists, expected)) in cases.into_iter().enumerate() {
        assert_eq!(find_fate(lists), expected, "case {index}");
    }
}

#[test]
fn name_that_a_restore_brings_back_does_not_share_its_table_id() {
    let rename = |old: &str, new| create_keys(new, TableChange::RenamedFrom(old.into()), "");
    let complete_list = |tables| KeyList { tables, ..KeyList::create_empty() };
    let lists = [
        complete_list(vec![rename("part", "job")]),
        KeyList { coverage: KeyCoverage::Restore { to_lsn: 0 }, tables: Vec::new() },
        complete_list(vec![rename("part", "job"), rename("job", "part")]),
    ];
    let mut history = KeyHistory::default();
    (1..).zip(lists).for_each(|(lsn, list)| history.apply_commit(lsn, list));
    assert_eq!(history.find_fates(2).get_fate("job", 1), RowFate::Replaced(3));
}

#[test]
fn oldest_of_many_restores_still_counts() {
    let restore =
        |to_lsn| KeyList { coverage: KeyCoverage::Restore { to_lsn }, tables: Vec::new() };
    let mut history = KeyHistory::default();
    history.apply_commit(1, create_list("job", TableChange::Created, "i"));
    history.apply_commit(2, create_list("job", TableChange::None, "di"));
    history.apply_commit(3, restore(1));
    (4..=200).for_each(|lsn| history.apply_commit(lsn, restore(lsn - 1)));
    assert_eq!(history.find_fates(2).get_fate("job", 1), RowFate::Replaced(200));
}

#[test]
fn temporary_tables_neither_grow_the_catalog_nor_affect_another_table() {
    let lists = (0..6000).flat_map(|index| {
        let name = if index % 2 == 0 { "staging".to_owned() } else { format!("staging_{index}") };
        [
            create_list(&name, TableChange::Created, "d"),
            create_list(&name, TableChange::Dropped, ""),
        ]
    });
    assert_eq!(find_fate(lists.clone()), RowFate::Kept);
    let mut catalog = KeyCatalog::default();
    for (lsn, mut list) in (1..).zip(lists) {
        let changes = catalog.assign_ids(&mut list);
        catalog.apply_commit(lsn, &changes);
    }
    assert!(postcard::to_stdvec(&catalog).unwrap().len() < 48 << 10);
}

#[test]
fn huge_list_is_widened_starting_with_its_updates() {
    let scatter_rowids = |count| (0..count).map(|index: i64| index << 20).collect::<RowidSet>();
    let mut list = KeyList::create_empty();
    let job = list.get_table_mut("job");
    (job.deleted.rowids, job.updated.rowids) = (scatter_rowids(60_000), scatter_rowids(200_000));
    list.get_table_mut("tag").inserted.primary_keys = vec![vec![Value::Blob(vec![0; 1024])]; 2000];
    let exact = list.clone();
    list.limit_size();
    let (job, tag) = (&list.tables[0], &list.tables[1]);
    assert_eq!(job.deleted, exact.tables[0].deleted);
    assert_eq!([job.updated.precision, tag.inserted.precision], [KeyPrecision::Superset; 2]);
    assert_eq!(job.updated.rowids.count_ranges(), MAX_KEY_RANGE_COUNT - 60_000);
    let updated = &exact.tables[0].updated.rowids;
    assert_eq!(&job.updated.rowids.intersect_set(updated), updated);
    assert_eq!(StoredKeyList::encode_list(&list).decode_list(), Ok(list));
}
