//! Derives the row changes of a COMMIT from its pages.
//!
//! The application's SQLite hands the extension pages, which are useless once another commit has
//! come first. The derived script is stored beside them, so that a refused COMMIT can be read,
//! retried and forced. `journal/extension-row-changes.md` has the alternatives.

mod deltas;
mod diff;
mod foreign_keys;
mod format;
mod overrides;
mod renumbering;
mod rowids;
mod slots;
mod table;
mod triggers;

use std::collections::BTreeMap;

use lazypage_client::{Replica, Script, Statement, Value, params};
use lazypage_core::script::{Setting, Settings, write_set::check_placeholders};
use lazypage_core::{Result, bail};

use self::deltas::{RowDeltas, add_default_values, add_unchanged_rows};
pub use self::diff::TransactionPages;
use self::diff::{Comparison, Record, TreeChanges};
use self::foreign_keys::{build_new_key_guard, read_foreign_keys};
use self::overrides::check_overridden_functions;
pub use self::renumbering::Renumbering;
use self::rowids::{
    SEQUENCE_TABLE, build_counter_guard, check_autoincrement_counters, find_assigned_rowids,
};
use self::table::{COLUMNS_SQL, RowStatements, Table};
use self::triggers::build_trigger_guard;
use crate::host_connection::HostConnection;
use crate::row_log::{RowEvents, UnobservedChanges};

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
    pub connection: HostConnection,
}

/// The records that one transaction has changed.
pub struct ChangedRecords {
    schema: Schema,
    /// For each table of `schema`.
    all_changes: Vec<TreeChanges>,
}

impl ChangedRecords {
    /// Compares `pages` with their base, which is what `replica` reads.
    pub fn find(replica: &Replica, pages: TransactionPages<'_>) -> Result<Self> {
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
        Ok(Self { schema, all_changes })
    }

    /// Fails if a table has gained a placeholder of a sequential table's row.
    pub fn check_placeholders(&self) -> Result<()> {
        let list_errors = |records: &[Record]| -> Vec<_> {
            let check_record =
                |it: &Record| check_placeholders("", it.values.iter().chain([&it.rowid.into()]));
            records.iter().filter_map(|record| check_record(record).err()).collect()
        };
        let find_new_error = |changes: &TreeChanges| {
            list_errors(&changes.new_records)
                .into_iter()
                .nth(list_errors(&changes.old_records).len())
        };
        self.all_changes.iter().find_map(find_new_error).map_or(Ok(()), Err)
    }

    /// Returns a script that makes these changes. They include the effects of triggers and foreign
    /// keys, so it does not run those again.
    pub fn derive_script(self, replica: &Replica, events: &TransactionEvents) -> Result<Script> {
        let changed_tables: Vec<_> = (self.schema.table_names.iter().zip(self.all_changes))
            .filter(|(name, changes)| {
                !changes.old_records.is_empty()
                    || !changes.new_records.is_empty()
                    || (events.tables.contains_key(*name)
                        && self.schema.find_virtual_table(name).is_none())
            })
            .collect();
        check_autoincrement_counters(&changed_tables)?;
        let (mut tables, mut counters) = (Vec::new(), Vec::new());
        for (name, mut changes) in changed_tables {
            if let Some(virtual_name) = self.schema.find_virtual_table(name) {
                bail!(SqlError, "it changes the virtual table {virtual_name:?}");
            }
            if name == SEQUENCE_TABLE {
                counters = changes.new_records;
                continue;
            }
            let table = read_table(replica, name)?;
            check_overridden_functions(replica, name, events.connection)?;
            add_default_values(replica, &table, &mut changes)?;
            let rows = events.tables.get(name).into_iter().flatten();
            let rowids = rows.filter(|(_, it)| !it.is_only_deleted()).map(|(rowid, _)| *rowid);
            add_unchanged_rows(replica, &table, rowids, &mut changes)?;
            tables.push((table, changes));
        }
        build_script(replica, &tables, &counters, events)
    }
}

fn build_script(
    replica: &Replica,
    tables: &[(Table, TreeChanges)],
    counters: &[Record],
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
        let mut insert_count = deltas.inserted.len();
        for row in &deltas.updated {
            let row_events = row.events.or(last_events);
            insert_count += usize::from(row_events.is_some_and(|it| it.is_replaced));
            let update = table.build_update(row.old, row.new, row_events);
            if update.is_none() || (row.events.is_none() && has_hidden_change) {
                guards.push(table.build_row_query(row.new));
            }
            statements.updates.extend(update);
        }
        statements.deletes.extend(deltas.deleted.iter().map(|old| table.build_delete(old)));
        let assigned_rowids = find_assigned_rowids(replica, table, deltas, events);
        statements.inserts.extend(build_counter_guard(table, &assigned_rowids, counters));
        let is_assigned = |new: &Record| new.rowid.is_some_and(|it| assigned_rowids.contains(&it));
        let inserts = deltas.inserted.iter().map(|new| table.build_insert(new, is_assigned(new)));
        statements.inserts.extend(inserts);
        for foreign_key in &foreign_keys {
            guards.extend(foreign_key.build_guards(table, changes)?);
            guards.extend(foreign_key.build_child_queries(replica, table, &deltas.reused)?);
        }
        let row_counts = [deltas.deleted.len(), deltas.updated.len(), insert_count];
        let keywords = ["DELETE", "UPDATE", "INSERT"].into_iter().zip(row_counts);
        change_kinds.extend(keywords.filter(|it| it.1 > 0).map(|it| (&*table.name, it.0)));
    }
    let table_names = tables.iter().map(|(table, _)| &*table.name);
    guards.extend(checks_keys.then(|| build_new_key_guard(table_names, &foreign_keys)));
    let trigger_guard = build_trigger_guard(replica, &change_kinds)?;
    let mut all_events = events.tables.values().flat_map(BTreeMap::values);
    let has_dependent_rows = trigger_guard.is_some()
        || (all_events.clone().count() > 1 && all_events.any(|it| it.is_indirect))
        || all_deltas.iter().any(|it| it.has_replaced_row)
        || foreign_keys.iter().any(|key| key.may_have_cascaded(tables));
    let settings = Settings::default()
        .with(Setting::ForeignKeys, false)
        .with(Setting::Triggers, trigger_guard.is_none());
    let RowStatements { deletes, updates, inserts } = statements;
    let mut statements: Vec<_> =
        [deletes, updates, inserts, guards].into_iter().flatten().chain(trigger_guard).collect();
    if statements.is_empty() {
        statements.push(Statement::new("SELECT 1"));
    }
    let mut script = Script { statements, settings, ..Script::default() };
    script.mark_as_derived(has_dependent_rows);
    Ok(script)
}

fn read_table(replica: &Replica, name: &str) -> Result<Table> {
    Table::parse(name, &replica.query(COLUMNS_SQL, params![name])?.rows.rows)
}
