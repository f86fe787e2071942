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

/// A replica has this many consecutive rowids in each block.
const BLOCK_SIZE: i64 = 16;
/// A server assigns only the offsets from this one on, in lanes of `LANE_SIZE`.
const FIRST_SERVER_OFFSET: i64 = 8;
const LANE_SIZE: i64 = 4;

/// Returns the orders in which the rows of one tag may have taken the ascending `rowids`, starting
/// with that order. Only one that `is_assigned_by_server` can precede lower ones, of other lanes.
fn list_permitted_orders(
    rowids: &[i64],
    is_assigned_by_server: &impl Fn(i64) -> bool,
) -> VecDeque<VecDeque<i64>> {
    if rowids.is_empty() {
        return [VecDeque::new()].into();
    }
    let may_be_first = |&index: &usize| {
        index == 0
            || (is_assigned_by_server(rowids[index])
                && rowids[index] / LANE_SIZE > rowids[index - 1] / LANE_SIZE)
    };
    let list_orders_from = |index: usize| {
        let mut remaining = rowids.to_vec();
        let first = remaining.remove(index);
        let mut orders = list_permitted_orders(&remaining, is_assigned_by_server);
        orders.iter_mut().for_each(|order| order.push_front(first));
        orders
    };
    (0..rowids.len()).filter(may_be_first).flat_map(list_orders_from).collect()
}

/// Runs `write` on `database`, and returns how the result differs from `committed`.
pub(super) fn compare_with_serial_run(
    database: &PlainDatabase,
    write: &Write,
    changes: &Changes,
    committed: &Content,
) -> Changes {
    let shown_rowids = write.local_changes.as_ref().map(collect_inserted_rowids);
    let mut orders_by_tag = BTreeMap::new();
    for (key, mut rowids) in collect_inserted_rowids(changes) {
        let shown = shown_rowids.as_ref().and_then(|it| it.get(&key));
        let is_assigned_by_server = |rowid: i64| {
            !write.is_checked()
                && rowid % BLOCK_SIZE >= FIRST_SERVER_OFFSET
                && !shown.is_some_and(|it| it.contains(&rowid))
        };
        let orders = list_permitted_orders(rowids.make_contiguous(), &is_assigned_by_server);
        orders_by_tag.insert(key, orders);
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

/// Runs the statements of `write` in plain SQLite, where new rows take `rowids`.
fn run_statements(database: &PlainDatabase, write: &Write, rowids: RowidsByTag) {
    *database.rowids.lock() = rowids;
    for (index, statement) in write.statements.iter().enumerate() {
        let rowids_before = database.rowids.lock().clone();
        let result = database
            .run_statement(&statement.render_for_plain_sqlite(), &statement.list_parameters());
        if result.is_err() {
            *database.rowids.lock() = rowids_before;
        }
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
}

#[cfg(test)]
mod tests {
    use lazypage_client::{TransactionId, WriteMode};
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{
        plain::build_database_file,
        schema::{Template, generate_schema},
        workload::Fate,
    };

    const RESERVED_ROWID: i64 = 1 << 44;
    const SURPLUS_ROWID: i64 = RESERVED_ROWID + (1 << 20) + FIRST_SERVER_OFFSET;

    /// Returns whether the checker accepts that two statements gave their rows `rowids`, after the
    /// device had shown `shown_rowids`.
    fn is_accepted(mode: WriteMode, rowids: [i64; 2], shown_rowids: &[i64]) -> bool {
        let schema = generate_schema(&mut StdRng::seed_from_u64(0)).render_for_device();
        let pages = [build_database_file(&schema).into()];
        let format_insert = |rowid: &str, index: usize| {
            format!("INSERT INTO audit (rowid, tag, reference) VALUES ({rowid}, 'u', {index})")
        };
        let previous = PlainDatabase::open(&pages);
        let insert_rows = |rowids: &[i64]| {
            let database = PlainDatabase::open(&pages);
            for (index, rowid) in rowids.iter().enumerate() {
                database.query_rows(&format_insert(&rowid.to_string(), index)).unwrap();
            }
            let content = database.read_content();
            (previous.read_content().list_changes(&content), content)
        };
        let write = Write {
            id: TransactionId([0; 16]),
            device_index: 0,
            mode,
            statements: [0, 1].map(|it| Template(format_insert("<<audit:'u'>>", it))).into(),
            based_on: None,
            results: None,
            local_changes: Some(insert_rows(shown_rowids).0),
            named_rows: Vec::new(),
            seen_writes: Vec::new(),
            fate: Fate::default(),
        };
        let (changes, committed) = insert_rows(&rowids);
        compare_with_serial_run(&previous, &write, &changes, &committed).is_empty()
    }

    #[test]
    fn only_a_rowid_that_the_server_assigned_may_precede_a_lower_one() {
        use WriteMode::{Checked, Script};
        let (reserved, surplus) = (RESERVED_ROWID, SURPLUS_ROWID);
        assert!(is_accepted(Script, [reserved, surplus], &[reserved]));
        assert!(is_accepted(Script, [surplus, reserved], &[reserved]));
        assert!(is_accepted(Script, [reserved + FIRST_SERVER_OFFSET, reserved + 1], &[]));
        assert!(!is_accepted(Checked, [surplus, reserved], &[reserved]));
        assert!(!is_accepted(Script, [surplus, reserved], &[reserved, surplus]));
        assert!(!is_accepted(Script, [reserved + 1, reserved], &[]));
        assert!(!is_accepted(Script, [surplus + 1, surplus], &[]));
    }
}
