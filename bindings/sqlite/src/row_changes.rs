//! Derives the row changes of a COMMIT from its pages.
//!
//! The application's SQLite hands the extension pages, which are useless once another commit has
//! come first. The derived script is stored beside them, so that a refused COMMIT can be read,
//! retried and forced. `journal/extension-row-changes.md` has the alternatives.

mod diff;
mod foreign_keys;
mod format;
mod renumbering;
mod slots;
mod table;

use std::{collections::BTreeSet, ops::RangeInclusive};

use lazypage_client::{
    ConnectionSettings, ReadOptions, Replica, Script, Value, params, parse_script,
};
use lazypage_core::script::{Setting, Settings};
use lazypage_core::{Result, bail};

pub use self::diff::TransactionPages;
use self::diff::{Comparison, Record, TreeChanges};
use self::foreign_keys::read_foreign_keys;
pub use self::renumbering::Renumbering;
use self::table::{COLUMNS_SQL, RowStatements, Table, quote_name};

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

/// Returns a script that has the effect of `pages`, whose base is what `replica` reads. The script
/// includes the effects of triggers and foreign keys, so it runs without them.
pub fn derive_script(
    replica: &Replica,
    pages: TransactionPages<'_>,
    enforces_foreign_keys: bool,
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
        .filter(|(_, changes)| !changes.old_records.is_empty() || !changes.new_records.is_empty())
        .collect();
    check_autoincrement_counters(&changed_tables)?;
    let foreign_keys = if enforces_foreign_keys { read_foreign_keys(replica)? } else { Vec::new() };
    let (mut statements, mut guards) = (RowStatements::default(), Vec::new());
    for (name, changes) in changed_tables.into_iter().filter(|(name, _)| *name != SEQUENCE_TABLE) {
        if let Some(virtual_name) = schema.find_virtual_table(name) {
            bail!(SqlError, "it changes the virtual table {virtual_name:?}");
        }
        let table = read_table(replica, name)?;
        for foreign_key in &foreign_keys {
            guards.extend(foreign_key.build_guards(&table, &changes)?);
        }
        let assigned_rowids = find_assigned_rowids(replica, &table, &changes);
        table.add_statements(changes, assigned_rowids, &mut statements);
    }
    let RowStatements { deletes, updates, inserts } = statements;
    let statements = [deletes, updates, inserts, guards].into_iter().flatten().collect();
    let settings =
        Settings::default().with(Setting::ForeignKeys, false).with(Setting::Triggers, false);
    Ok(Script { statements, settings, ..Script::default() })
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

/// Returns the rowids of `changes` that SQLite may have chosen: the successors of the last one, up
/// to the first gap. A rowid that is no column is rarely the application's choice, so all count.
fn find_assigned_rowids(
    replica: &Replica,
    table: &Table,
    changes: &TreeChanges,
) -> Option<RangeInclusive<i64>> {
    let rowids: BTreeSet<_> = changes.new_records.iter().filter_map(|it| it.rowid).collect();
    let is_insert = |rowid| changes.old_records.iter().all(|old| old.rowid != Some(rowid));
    if table.rowid_name.is_some() || !rowids.last().is_some_and(|last| is_insert(*last)) {
        return table.rowid_name.map(|_| i64::MIN..=i64::MAX);
    }
    // If SQLite has looked for the last rowid, its page is resident.
    let mut settings = ConnectionSettings::default();
    settings.set_local_only(true);
    let base = read_last_rowid(&replica.with_settings(settings), table, ReadOptions::default());
    let first = base.ok()?.checked_add(1)?;
    Some(first..=(first..i64::MAX).take_while(|rowid| rowids.contains(rowid)).last()?)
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
