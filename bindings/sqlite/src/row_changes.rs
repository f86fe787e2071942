//! Derives the row changes of a COMMIT from its pages.
//!
//! The application's SQLite hands the extension pages, which are useless once another commit has
//! come first. The derived script is stored beside them, so that a refused COMMIT can be read,
//! retried and forced. `journal/extension-row-changes.md` has the alternatives.

mod deltas;
mod diff;
mod foreign_keys;
mod format;
mod renumbering;
mod slots;
mod table;
mod triggers;

use std::collections::{BTreeMap, BTreeSet};

use lazypage_client::{
    ConnectionSettings, ReadOptions, Replica, Script, Statement, Value, params, parse_script,
};
use lazypage_core::script::{Setting, Settings};
use lazypage_core::{Result, bail};

use self::deltas::{RowDeltas, add_default_values, add_unchanged_rows};
pub use self::diff::TransactionPages;
use self::diff::{Comparison, Record, TreeChanges};
use self::foreign_keys::{build_new_key_guard, read_foreign_keys};
pub use self::renumbering::Renumbering;
use self::table::{COLUMNS_SQL, RowStatements, Table, quote_name};
use self::triggers::build_trigger_guard;
use crate::row_log::{RowEvents, UnobservedChanges};

/// The parameter that marks a derived script which runs with triggers.
const DERIVED_MARK: &str = "lazypage_is_derived";
const SEQUENCE_TABLE: &str = "sqlite_sequence";
const SCHEMA_SQL: &str = "
    SELECT 'sqlite_schema', 1, 1
    UNION ALL SELECT name, rootpage, type = 'table' FROM sqlite_schema WHERE type IN ('table', 'index')";

/// The b-trees of a database.
#[derive(Default)]
struct Schema {
    table_names: Vec<String>,
    table_roots: Vec<u32>,
    index_roots: Vec<u32>,
    virtual_table_names: Vec<String>,
}

impl Schema {
    fn read(replica: &Replica) -> Result<Self> {
        let mut schema = Self::default();
        for row in replica.query(SCHEMA_SQL, &[])?.rows.rows {
            match &row[..] {
                [Value::Text(name), Value::Integer(0) | Value::Null, _] => {
                    schema.virtual_table_names.push(name.clone());
                }
                [Value::Text(name), Value::Integer(root), Value::Integer(1)] => {
                    schema.table_names.push(name.clone());
                    schema.table_roots.push(*root as u32);
                }
                [_, Value::Integer(root), _] => schema.index_roots.push(*root as u32),
                _ => bail!(Corrupt, "sqlite_schema has the malformed row {row:?}"),
            }
        }
        Ok(schema)
    }

    /// Returns the virtual table that may keep its data in `table_name`.
    fn find_virtual_table(&self, table_name: &str) -> Option<&String> {
        let (owner_name, _) = table_name.rsplit_once('_')?;
        self.virtual_table_names.iter().find(|name| name.eq_ignore_ascii_case(owner_name))
    }
}

/// What the application's SQLite has told about a transaction, besides its pages.
pub struct TransactionEvents {
    pub tables: BTreeMap<String, BTreeMap<i64, RowEvents>>,
    pub unobserved: UnobservedChanges,
    pub enforces_foreign_keys: bool,
}

fn is_derived(script: &Script) -> bool {
    !script.settings.get(Setting::Triggers)
        || script.parameters.iter().any(|it| it.0 == DERIVED_MARK)
}

/// Returns a script that has the effect of `pages`, whose base is what `replica` reads. The script
/// includes the effects of triggers and foreign keys, so it does not run those again.
pub fn derive_script(
    replica: &Replica,
    pages: TransactionPages<'_>,
    events: &TransactionEvents,
) -> Result<Script> {
    const SCHEMA_MESSAGE: &str = "it changes the schema or the database header";
    if pages.base_page_count == 0 {
        bail!(SqlError, "{SCHEMA_MESSAGE}");
    }
    let mut comparison = Comparison::new(pages)?;
    if comparison.has_changed_schema {
        bail!(SqlError, "{SCHEMA_MESSAGE}");
    }
    let schema = Schema::read(replica)?;
    let all_changes = comparison.compare_trees(&schema.table_roots, &schema.index_roots)?;
    let changed_tables: Vec<_> = (schema.table_names.iter().zip(all_changes))
        .filter(|(name, changes)| {
            !changes.old_records.is_empty()
                || !changes.new_records.is_empty()
                || events.tables.contains_key(*name)
        })
        .collect();
    check_autoincrement_counters(&changed_tables)?;
    let mut tables = Vec::new();
    for (name, mut changes) in changed_tables.into_iter().filter(|it| it.0 != SEQUENCE_TABLE) {
        if let Some(virtual_name) = schema.find_virtual_table(name) {
            bail!(SqlError, "it changes the virtual table {virtual_name:?}");
        }
        let table = read_table(replica, name)?;
        add_default_values(replica, &table, &mut changes)?;
        let rowids = events.tables.get(name).into_iter().flat_map(BTreeMap::keys);
        add_unchanged_rows(replica, &table, rowids.copied(), &mut changes)?;
        tables.push((table, changes));
    }
    build_script(replica, &tables, events)
}

fn build_script(
    replica: &Replica,
    tables: &[(Table, TreeChanges)],
    events: &TransactionEvents,
) -> Result<Script> {
    let all_deltas: Vec<_> =
        tables.iter().map(|(table, changes)| RowDeltas::new(table, changes, events)).collect();
    // A row without an event may then have been deleted and inserted again.
    let has_hidden_change =
        events.unobserved.count > all_deltas.iter().map(|it| it.unobserved_count).sum();
    let checks_keys = events.enforces_foreign_keys && !tables.is_empty();
    let foreign_keys = if checks_keys { read_foreign_keys(replica)? } else { Vec::new() };
    let (mut statements, mut guards, mut change_kinds) = (RowStatements::default(), vec![], vec![]);
    for ((table, changes), deltas) in tables.iter().zip(&all_deltas) {
        let (last_table, last_events) = &events.unobserved.last_statement;
        let last_events = Some(last_events).filter(|_| table.name.eq_ignore_ascii_case(last_table));
        for row in &deltas.updated {
            let update = table.build_update(row.old, row.new, row.events.or(last_events));
            if update.is_none() || (row.events.is_none() && has_hidden_change) {
                guards.push(table.build_row_query(row.new));
            }
            statements.updates.extend(update);
        }
        statements.deletes.extend(deltas.deleted.iter().map(|old| table.build_delete(old)));
        let assigned_rowids = find_assigned_rowids(replica, table, deltas);
        let is_assigned = |new: &Record| new.rowid.is_some_and(|it| assigned_rowids.contains(&it));
        let inserts = deltas.inserted.iter().map(|new| table.build_insert(new, is_assigned(new)));
        statements.inserts.extend(inserts);
        for foreign_key in &foreign_keys {
            guards.extend(foreign_key.build_guards(table, changes)?);
            guards.extend(foreign_key.build_child_queries(replica, table, &deltas.reused)?);
        }
        let row_counts = [deltas.deleted.len(), deltas.updated.len(), deltas.inserted.len()];
        let keywords = ["DELETE", "UPDATE", "INSERT"].into_iter().zip(row_counts);
        change_kinds.extend(keywords.filter(|it| it.1 > 0).map(|it| (&*table.name, it.0)));
    }
    let table_names = tables.iter().map(|(table, _)| &*table.name);
    guards.extend(checks_keys.then(|| build_new_key_guard(table_names, &foreign_keys)));
    let trigger_guard = build_trigger_guard(replica, &change_kinds)?;
    let settings = Settings::default()
        .with(Setting::ForeignKeys, false)
        .with(Setting::Triggers, trigger_guard.is_none());
    let RowStatements { deletes, updates, inserts } = statements;
    let mut statements: Vec<_> =
        [deletes, updates, inserts, guards].into_iter().flatten().chain(trigger_guard).collect();
    if statements.is_empty() {
        statements.push(Statement::new("SELECT 1"));
    }
    let parameters = vec![(DERIVED_MARK.into(), true.into())];
    Ok(Script { statements, parameters, settings, ..Script::default() })
}

fn read_table(replica: &Replica, name: &str) -> Result<Table> {
    Table::parse(name, &replica.query(COLUMNS_SQL, params![name])?.rows.rows)
}

/// Returns the rowid whose successor SQLite gives to the next row of `table`.
fn read_last_rowid(replica: &Replica, table: &Table, options: ReadOptions) -> Result<i64> {
    let query_integer = |sql: &str, parameters: &[Value]| -> Result<i64> {
        let rows = replica.query_script(&parse_script(sql, parameters), options)?.rows.rows;
        Ok(if let [Value::Integer(integer)] = rows.concat()[..] { integer } else { 0 })
    };
    let rowid_name = quote_name(table.get_rowid_name().unwrap_or_default());
    let sql = format!("SELECT max({rowid_name}) FROM {}", quote_name(&table.name));
    let highest_rowid = query_integer(&sql, &[])?;
    if query_integer("SELECT 1 FROM sqlite_schema WHERE name = 'sqlite_sequence'", &[])? == 0 {
        return Ok(highest_rowid);
    }
    let name = [Value::from(&*table.name)];
    Ok(query_integer("SELECT seq FROM sqlite_sequence WHERE name = ?", &name)?.max(highest_rowid))
}

/// Returns the inserted rowids that SQLite may have chosen: the successors of the last one that is not
/// deleted, up to the first gap. A rowid that is no column is rarely the application's choice, so all
/// count.
fn find_assigned_rowids(replica: &Replica, table: &Table, deltas: &RowDeltas<'_>) -> BTreeSet<i64> {
    let [mut inserted, deleted] = [&deltas.inserted, &deltas.deleted]
        .map(|records| BTreeSet::from_iter(records.iter().filter_map(|record| record.rowid)));
    if table.rowid_name.is_some() || inserted.is_empty() {
        return inserted;
    }
    // If SQLite has looked for the last rowid, its page is resident.
    let mut settings = ConnectionSettings::default();
    settings.set_local_only(true);
    let Ok(last) = read_last_rowid(&replica.with_settings(settings), table, ReadOptions::default())
    else {
        return BTreeSet::new();
    };
    let last_kept = (i64::MIN..=last).rev().find(|rowid| !deleted.contains(rowid)).unwrap_or(last);
    let successors = (last..=i64::MAX).skip(1).take_while(|rowid| inserted.contains(rowid));
    let highest = successors.last().unwrap_or(last);
    inserted.retain(|&rowid| last_kept < rowid && rowid <= highest);
    inserted
}

/// Checks that the script's inserts reproduce the changes of `sqlite_sequence`.
fn check_autoincrement_counters(tables: &[(&String, TreeChanges)]) -> Result<()> {
    let find_changes = |name: &str| tables.iter().find(|table| table.0 == name).map(|it| &it.1);
    let Some(counters) = find_changes(SEQUENCE_TABLE) else { return Ok(()) };
    let is_inserted_rowid = |counter: &Record| match &counter.values[..] {
        [Value::Text(name), Value::Integer(rowid)] => find_changes(name)
            .is_some_and(|it| it.new_records.iter().any(|row| row.rowid == Some(*rowid))),
        _ => false,
    };
    let is_kept = |old: &Record| counters.new_records.iter().any(|new| new.rowid == old.rowid);
    if !counters.new_records.iter().all(is_inserted_rowid)
        || !counters.old_records.iter().all(is_kept)
    {
        bail!(SqlError, "it sets {SEQUENCE_TABLE} to a rowid that it does not insert");
    }
    Ok(())
}
