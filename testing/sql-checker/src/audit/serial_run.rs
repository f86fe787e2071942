//! Repeats a committed write in plain SQLite, with the rowids that it committed.

use std::collections::{BTreeMap, VecDeque};

use lazypage_client::Value;

use crate::{
    content::{Changes, Content, Row, RowId},
    plain::{PlainDatabase, RowidsByTag},
    workload::Write,
};

pub(super) fn collect_inserted_rowids(changes: &Changes) -> RowidsByTag {
    let mut rowids = RowidsByTag::new();
    for ((table, id), (old, new)) in changes {
        if let (RowId::Rowid(rowid), Some([tag @ Value::Text(text), ..])) = (id, new.as_deref())
            && old.as_ref().is_none_or(|old| old[0] != *tag)
        {
            rowids.entry((table.to_string(), text.clone())).or_default().push_back(*rowid);
        }
    }
    rowids
}

/// Returns the reserved id that `rowid` is or substitutes, or `None` for a surplus id.
fn find_reserved_rowid(write: &Write, rowid: i64) -> Option<i64> {
    write.fate.rowid_sequences.iter().find_map(|sequence| {
        let substituted = rowid - sequence.get_substitute_rowid(0);
        [rowid, substituted].into_iter().find(|it| sequence.is_reserved_rowid(*it))
    })
}

/// Returns the orders in which statements that insert `row_counts` rows may have taken the ids.
/// Each takes the next of `reserved`, and then the next of `surplus` (K289).
fn list_permitted_orders(
    reserved: &[i64],
    surplus: &[i64],
    row_counts: &[usize],
) -> VecDeque<VecDeque<i64>> {
    let Some((&row_count, later_counts)) = row_counts.split_first() else {
        return [[reserved, surplus].concat().into()].into();
    };
    let mut orders = VecDeque::new();
    for surplus_count in row_count.saturating_sub(reserved.len())..=row_count.min(surplus.len()) {
        let (reserved, later_reserved) = reserved.split_at(row_count - surplus_count);
        let (surplus, later_surplus) = surplus.split_at(surplus_count);
        for later in list_permitted_orders(later_reserved, later_surplus, later_counts) {
            orders.push_back(reserved.iter().chain(surplus).copied().chain(later).collect());
        }
    }
    orders
}

/// Runs `write` on `database`, and returns how the result differs from `committed`.
pub(super) fn compare_with_serial_run(
    database: &PlainDatabase,
    write: &Write,
    changes: &Changes,
    committed: &Content,
) -> Changes {
    let shown_rowids = write.local_changes.as_ref().map(collect_inserted_rowids);
    let committed_rowids = collect_inserted_rowids(changes);
    database.connection.execute_batch("BEGIN").unwrap();
    let remaining_rowids = run_statements(database, write, committed_rowids.clone());
    database.connection.execute_batch("ROLLBACK").unwrap();
    let mut orders_by_tag = BTreeMap::new();
    for (key, rowids) in committed_rowids {
        let shown = shown_rowids.as_ref().and_then(|it| it.get(&key));
        let find_reserved = |rowid: &i64| {
            let is_final = write.is_checked() || shown.is_some_and(|it| it.contains(rowid));
            if is_final { Some(*rowid) } else { find_reserved_rowid(write, *rowid) }
        };
        let (mut reserved, surplus): (Vec<_>, Vec<_>) =
            rowids.into_iter().partition(|it| find_reserved(it).is_some());
        reserved.sort_by_key(find_reserved);
        let row_counts: Vec<_> =
            remaining_rowids.windows(2).map(|it| it[0][&key].len() - it[1][&key].len()).collect();
        orders_by_tag.insert(key, list_permitted_orders(&reserved, &surplus, &row_counts));
    }
    loop {
        let rowids = orders_by_tag.iter().map(|(key, orders)| (key.clone(), orders[0].clone()));
        database.connection.execute_batch("BEGIN").unwrap();
        run_statements(database, write, rowids.collect());
        let differences = database.read_content().list_changes(committed);
        if differences.is_empty() {
            let result = database.connection.execute_batch("COMMIT");
            assert!(result.is_ok(), "P9: {result:?} at the end of {write:?}");
            return differences;
        }
        database.connection.execute_batch("ROLLBACK").unwrap();
        let differing_tag = orders_by_tag.iter_mut().find(|((table, _), orders)| {
            let has_row = |(name, id): &(&str, RowId)| {
                name == table && matches!(id, RowId::Rowid(rowid) if orders[0].contains(rowid))
            };
            orders.len() > 1 && differences.keys().any(has_row)
        });
        let Some((_, orders)) = differing_tag else { return differences };
        orders.pop_front();
    }
}

/// Runs the statements of `write` in plain SQLite, where new rows take `rowids`. Returns the ids
/// that remain before each statement, and at the end.
fn run_statements(
    database: &PlainDatabase,
    write: &Write,
    rowids: RowidsByTag,
) -> Vec<RowidsByTag> {
    let mut remaining_rowids = vec![rowids.clone()];
    *database.rowids.lock() = rowids;
    for (index, statement) in write.statements.iter().enumerate() {
        let result = database
            .run_statement(&statement.render_for_plain_sqlite(), &statement.list_parameters());
        if result.is_err() {
            *database.rowids.lock() = remaining_rowids[index].clone();
        }
        remaining_rowids.push(database.rowids.lock().clone());
        match write.results.as_ref().filter(|_| write.is_checked()) {
            Some(results) => {
                // RETURNING has no defined order.
                let format_rows = |rows: &Vec<Row>| {
                    let mut lines: Vec<_> = rows.iter().map(|row| format!("{row:?}")).collect();
                    lines.sort();
                    lines
                };
                let serial_rows = result.ok().map(|(_, rows)| format_rows(&rows));
                assert!(
                    results[index].as_ref().map(format_rows) == serial_rows,
                    "P9: a serial run of statement {index} gives {serial_rows:?}: {write:?}"
                );
            }
            None => assert!(result.is_ok(), "P9: {result:?} for statement {index} of {write:?}"),
        }
    }
    remaining_rowids
}

#[cfg(test)]
mod tests {
    use lazypage_client::{
        TransactionId,
        WriteMode::{self, Checked, Script},
    };
    use lazypage_core::script::{RowidAllocator, RowidSequence};
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{
        plain::build_database_file,
        schema::{Template, generate_schema},
        workload::Fate,
    };

    const BLOCK_DISTANCE: i64 = 1 << 20;
    /// The first id of a reservation of two blocks.
    const RESERVED: i64 = 1 << 44;
    const SUBSTITUTE: i64 = RESERVED + 8;
    const SURPLUS: i64 = RESERVED + 2 * BLOCK_DISTANCE + 8;

    /// Returns whether the checker accepts that each statement gave its rows one element of
    /// `rowids`, after the device had shown `shown_rowids`.
    fn is_accepted(mode: WriteMode, rowids: &[&[i64]], shown_rowids: Option<&[i64]>) -> bool {
        let schema = generate_schema(&mut StdRng::seed_from_u64(0)).render_for_device();
        let pages = [build_database_file(&schema).into()];
        let format_insert =
            |rows: String| format!("INSERT INTO audit (rowid, tag, reference) VALUES {rows}");
        let previous = PlainDatabase::open(&pages);
        let insert_rows = |rowids: &[i64]| {
            let database = PlainDatabase::open(&pages);
            for rowid in rowids {
                database.query_rows(&format_insert(format!("({rowid}, 'u', {rowid})"))).unwrap();
            }
            let content = database.read_content();
            (previous.read_content().list_changes(&content), content)
        };
        let build_statement = |rowids: &&[i64]| {
            let rows = rowids.iter().map(|it| format!("(<<audit:'u'>>, 'u', {it})"));
            Template(format_insert(Vec::from_iter(rows).join(", ")))
        };
        let mut sequence = RowidSequence::default();
        sequence.reserve_blocks(&RowidAllocator::new(0), 2).unwrap();
        let write = Write {
            id: TransactionId([0; 16]),
            device_index: 0,
            mode,
            statements: rowids.iter().map(build_statement).collect(),
            based_on: None,
            results: None,
            local_changes: shown_rowids.map(|it| insert_rows(it).0),
            named_rows: Vec::new(),
            seen_writes: Vec::new(),
            fate: Fate { rowid_sequences: vec![sequence], ..Fate::default() },
        };
        let (changes, committed) = insert_rows(&rowids.concat());
        compare_with_serial_run(&previous, &write, &changes, &committed).is_empty()
    }

    #[test]
    fn surplus_rowid_precedes_only_the_reserved_ones_of_later_statements() {
        for shown in [Some(&[RESERVED][..]), None] {
            assert!(is_accepted(Script, &[&[RESERVED], &[SURPLUS]], shown));
            assert!(is_accepted(Script, &[&[SURPLUS], &[RESERVED]], shown));
            assert!(is_accepted(Script, &[&[SURPLUS], &[RESERVED, SURPLUS + 1]], shown));
            assert!(!is_accepted(Checked, &[&[SURPLUS], &[RESERVED]], shown));
            assert!(!is_accepted(Script, &[&[SURPLUS, RESERVED]], shown));
            assert!(!is_accepted(Script, &[&[RESERVED + 1], &[RESERVED]], shown));
            assert!(!is_accepted(Script, &[&[SURPLUS + 1], &[SURPLUS]], shown));
            assert!(!is_accepted(Script, &[&[SURPLUS + BLOCK_DISTANCE], &[SURPLUS]], shown));
        }
        assert!(!is_accepted(Script, &[&[SURPLUS], &[RESERVED]], Some(&[RESERVED, SURPLUS])));
    }

    #[test]
    fn substitute_rowid_has_the_position_of_its_reserved_one() {
        assert!(is_accepted(Script, &[&[SUBSTITUTE, RESERVED + 1]], None));
        assert!(!is_accepted(Script, &[&[SUBSTITUTE + 1], &[RESERVED]], None));
        assert!(!is_accepted(Script, &[&[SUBSTITUTE + BLOCK_DISTANCE], &[RESERVED]], None));
    }
}
