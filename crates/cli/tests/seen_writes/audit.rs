//! Compares each commit of a volume with its write's local run, and with plain SQLite.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex},
};

use lazypage_client::{Lsn, Outcome, Value, WriteMode};
use rusqlite::{Connection, functions::FunctionFlags, types::Value as PlainValue};

use crate::{
    content::{Change, Content, Row, RowId, RowKey, mask_unchanged_columns},
    devices::{History, Write},
    schema::Template,
    statements::SINGLE_ROW_TAG_PREFIX,
    support::Volume,
};

const IMPORT_LSN: Lsn = 1;

/// How often each situation was checked.
#[derive(Debug, Default)]
pub struct Coverage(BTreeMap<String, usize>);

impl Coverage {
    fn count(&mut self, name: &str, count: impl Into<usize>) {
        *self.0.entry(name.into()).or_default() += count.into();
    }

    pub fn add_coverage(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, count)| self.count(name, *count));
    }

    /// Fails if refusals or missing pages have made the checks vacuous.
    pub fn assert_complete(&self) {
        assert!(self.0.values().all(|count| *count > 0));
        assert!(self.0["commits"] > self.0["writes"] / 2);
        for device_index in 0..2 {
            assert!(self.0[&format_comparison_name(device_index)] > self.0["writes"] / 12);
        }
    }
}

fn format_comparison_name(device_index: usize) -> String {
    format!("commits compared with the local run of device {device_index}")
}

pub fn audit_history(volume: &Volume, schema: &Template, history: &History) -> Coverage {
    let mut coverage = Coverage::default();
    coverage.count("writes", history.writes.len());
    coverage.count("lost replies", history.lost_reply_count);
    let observer = volume.create_device();
    let mut commits = BTreeMap::new();
    for write in &history.writes {
        let outcome = observer.find_outcome(write.id).unwrap();
        let is_applied =
            matches!(outcome, Some(Outcome::Committed { .. } | Outcome::Unchanged { .. }));
        assert_eq!(is_applied, !write.was_abandoned, "{outcome:?} is the outcome of {write:#?}");
        coverage.count("abandoned writes", write.was_abandoned);
        match outcome {
            Some(Outcome::Committed { snapshot, .. }) => {
                assert!(commits.insert(snapshot.lsn, write).is_none());
            }
            Some(Outcome::Unchanged { .. }) => compare_with_local_run(write, &BTreeMap::new()),
            _ => {}
        }
    }
    let head_lsn = observer.sync().unwrap().snapshot.id.lsn;
    assert!(commits.keys().copied().eq(IMPORT_LSN + 1..=head_lsn), "a commit belongs to no write");

    let serial_run = SerialRun::new(schema);
    let mut contents = BTreeMap::from([(IMPORT_LSN, read_snapshot(volume, IMPORT_LSN))]);
    for (lsn, write) in commits {
        let content = read_snapshot(volume, lsn);
        let changes = contents[&(lsn - 1)].list_changes(&content);
        compare_with_local_run(write, &changes);
        serial_run.apply_write(write, &changes);
        let differences = read_plain_content(&serial_run.connection).list_changes(&content);
        assert!(
            differences.is_empty(),
            "(serial, committed) at {lsn}: {differences:?}, after {write:#?}"
        );
        contents.insert(lsn, content);
        let is_compared = is_checked(write) && write.local_changes.is_some();
        coverage.count("commits", true);
        coverage.count(&format_comparison_name(write.device_index), is_compared);
        coverage.count("retried commits", write.was_retried && !write.was_forced);
        coverage.count("forced commits", write.was_forced);
        coverage.count(&format!("commits in mode {:?}", write.mode), true);
    }
    for (lsn, view) in &history.synced_views {
        let differences = view.list_changes(&contents[lsn]);
        assert!(differences.is_empty(), "(device, committed) at {lsn}: {differences:?}");
    }
    volume.read_verified("SELECT count(*) FROM memo WHERE memo MATCH 'word1'");
    coverage
}

fn is_checked(write: &Write) -> bool {
    write.mode != WriteMode::Script && !write.was_forced
}

fn compare_with_local_run(write: &Write, changes: &BTreeMap<RowKey, Change>) {
    let Some(local_changes) = &write.local_changes else { return };
    if is_checked(write) {
        let mask_changes = |changes: &BTreeMap<RowKey, Change>| -> Vec<_> {
            changes
                .iter()
                .map(|(key, change)| (key.clone(), mask_unchanged_columns(change)))
                .collect()
        };
        assert_eq!(
            mask_changes(local_changes),
            mask_changes(changes),
            "(local, committed) for {write:#?}"
        );
    }
    // Even a write that overwrites keeps the rowids that the device showed.
    let committed_rowids = collect_inserted_rowids(changes);
    for (key, rowids) in collect_inserted_rowids(local_changes) {
        if key.1.starts_with(SINGLE_ROW_TAG_PREFIX) && key.0 != "bonus" {
            assert_eq!(
                committed_rowids.get(&key).unwrap_or(&rowids),
                &rowids,
                "{key:?} of {write:#?}"
            );
        }
    }
}

/// The rowids of new rows, ascending, by table and tag.
type RowidsByTag = BTreeMap<(String, String), VecDeque<i64>>;

fn collect_inserted_rowids(changes: &BTreeMap<RowKey, Change>) -> RowidsByTag {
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

/// Plain SQLite, which runs the accepted writes in the order of their commits.
struct SerialRun {
    connection: Connection,
    rowids: Arc<Mutex<RowidsByTag>>,
}

impl SerialRun {
    fn new(schema: &Template) -> Self {
        let connection = Connection::open_in_memory().unwrap();
        let rowids = Arc::<Mutex<RowidsByTag>>::default();
        let shared_rowids = rowids.clone();
        let take_rowid = move |context: &mut rusqlite::functions::Context<'_>| {
            let key = (context.get(0)?, context.get(1)?);
            Ok(shared_rowids.lock().unwrap().get_mut(&key).and_then(VecDeque::pop_front))
        };
        connection
            .create_scalar_function("take_rowid", 2, FunctionFlags::SQLITE_UTF8, take_rowid)
            .unwrap();
        connection.execute_batch("PRAGMA foreign_keys = ON").unwrap();
        connection.execute_batch(&schema.render_for_plain_sqlite()).unwrap();
        Self { connection, rowids }
    }

    fn apply_write(&self, write: &Write, changes: &BTreeMap<RowKey, Change>) {
        *self.rowids.lock().unwrap() = collect_inserted_rowids(changes);
        self.connection.execute_batch("BEGIN").unwrap();
        for (index, statement) in write.statements.iter().enumerate() {
            let rowids_before = self.rowids.lock().unwrap().clone();
            let result = query_plain_rows(&self.connection, &statement.render_for_plain_sqlite());
            if result.is_err() {
                *self.rowids.lock().unwrap() = rowids_before;
            }
            match write.results.as_ref().filter(|_| is_checked(write)) {
                Some(results) => {
                    // RETURNING has no defined order.
                    let format_rows = |rows: &Vec<Row>| {
                        let mut lines: Vec<_> = rows.iter().map(|row| format!("{row:?}")).collect();
                        lines.sort();
                        lines
                    };
                    let serial_rows = result.ok().map(|(_, rows)| format_rows(&rows));
                    assert_eq!(
                        results[index].as_ref().map(format_rows),
                        serial_rows,
                        "(local, serial) for statement {index} of {write:#?}"
                    );
                }
                None => assert!(result.is_ok(), "{result:?} for statement {index} of {write:#?}"),
            }
        }
        let result = self.connection.execute_batch("COMMIT");
        assert!(result.is_ok(), "{result:?} at the end of {write:#?}");
    }
}

fn query_plain_rows(
    connection: &Connection,
    sql: &str,
) -> rusqlite::Result<(Vec<String>, Vec<Row>)> {
    let convert_value = |value| match value {
        PlainValue::Null => Value::Null,
        PlainValue::Integer(integer) => integer.into(),
        PlainValue::Real(real) => real.into(),
        PlainValue::Text(text) => text.into(),
        PlainValue::Blob(bytes) => bytes.into(),
    };
    let mut statement = connection.prepare(sql)?;
    let columns: Vec<_> = statement.column_names().map(String::from).collect();
    let convert_row = |row: &rusqlite::Row<'_>| {
        (0..columns.len()).map(|index| row.get(index).map(convert_value)).collect()
    };
    let rows = statement.query_map([], convert_row)?.collect::<rusqlite::Result<_>>()?;
    Ok((columns, rows))
}

fn read_plain_content(connection: &Connection) -> Content {
    Content::read(|sql| Ok(query_plain_rows(connection, sql).unwrap())).unwrap()
}

/// Exports a snapshot, and reads it with plain SQLite.
fn read_snapshot(volume: &Volume, lsn: Lsn) -> Content {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("export.db");
    volume.admin.export_file(&volume.name, Some(lsn), &path, |_| {}).unwrap();
    read_plain_content(&Connection::open(&path).unwrap())
}
