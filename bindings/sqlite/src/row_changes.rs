//! Derives the row changes of a COMMIT from its pages.
//!
//! The application's SQLite hands the extension pages, which are useless once another commit has
//! come first. The derived script is stored beside them, so that a refused COMMIT can be read,
//! retried and forced. `journal/decisions/extension-row-changes.md` has the alternatives.

mod builtins;
mod causes;
mod children;
mod collations;
mod deltas;
mod events;
mod foreign_keys;
mod groups;
mod hidden_writes;
mod keys;
mod numbers;
mod orphans;
mod overrides;
mod placeholders;
mod reads;
mod renumbering;
mod replay;
mod rowids;
mod schema;
mod script;
mod slots;
mod table;
mod target;
mod triggers;
mod unique_values;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lazypage_client::{ConnectionSettings, PageTransaction, Replica, Script, Value, params};
use lazypage_core::script::write_set::check_placeholders;
use lazypage_core::script::{Derivation, KeyList, Settings};
use lazypage_core::{PageSet, Result, bail};
use lazypage_sqlite_format::diff::{Comparison, Record, TransactionPages, TreeChanges};

pub use self::builtins::ReplacedBuiltins;
use self::causes::{TriggerWrites, find_causes};
pub use self::collations::ReplacedCollations;
use self::deltas::{add_default_values, read_unchanged_rows};
use self::events::{EventsByRow, StatementRun};
use self::hidden_writes::{list_hidden_writes, list_unconfirmed_columns};
use self::keys::list_keys;
pub use self::keys::list_reported_keys;
use self::numbers::list_named_integers;
pub use self::overrides::Overrides;
pub use self::placeholders::check_pages_for_placeholders;
use self::reads::Reads;
pub use self::renumbering::Renumbering;
use self::replay::add_replayed_events;
use self::rowids::{SEQUENCE_TABLE, check_autoincrement_counters, may_get_rowid_from_trigger};
use self::schema::Schema;
use self::script::{ScriptInputs, record_best_script};
use self::table::{COLUMNS_SQL, Table};
use crate::row_log::{LoggedStatement, TransactionLog};
use crate::words::{has_keyword, rename_schemas};
use crate::write_statement::WriteStatement;

/// What is known of a transaction, besides its pages.
pub struct Commit<'a> {
    pub replica: &'a Replica,
    /// A transaction on its base, which `replica` reads too.
    pub base: &'a RefCell<PageTransaction>,
    pub schema: &'a Schema,
    /// Includes every page that its connection has read.
    pub read_pages: &'a PageSet,
    /// The name of the volume in its connection.
    pub schema_name: String,
    pub log: &'a TransactionLog,
    pub enforces_foreign_keys: bool,
    /// The other settings of its connection that a script needs.
    pub settings: Settings,
    pub overrides: Overrides,
    pub replaced_collations: ReplacedCollations,
    pub temporary_view_names: BTreeSet<String>,
}

impl Commit<'_> {
    /// Converts `sql` of its connection to SQL in which the volume is `main`.
    fn rename_schemas(&self, sql: &str) -> String {
        rename_schemas(sql, &self.schema_name)
    }

    /// Returns a handle of the replica that fetches no page.
    fn create_local_replica(&self) -> Replica {
        let mut settings = ConnectionSettings::default();
        settings.set_local_only(true);
        self.replica.with_settings(settings)
    }
}

/// The changes of one COMMIT, in the two forms that are stored beside its pages.
pub struct DerivedChanges {
    pub keys: KeyList,
    /// An error if no script can repeat the changes.
    pub script: Result<Script>,
}

/// The tables that a transaction has changed or written.
#[derive(Default)]
struct WrittenTables {
    ordinary_tables: Vec<WrittenTable>,
    /// The tables behind virtual ones.
    shadow_tables: Vec<WrittenTable>,
    /// The changes of [`SEQUENCE_TABLE`].
    counters: TreeChanges,
}

impl WrittenTables {
    /// Fails if no script can repeat these changes.
    fn check_repeatability(&self, commit: &Commit) -> Result<()> {
        check_autoincrement_counters(&self.ordinary_tables, &self.counters)?;
        let mut names = self.shadow_tables.iter().map(|(table, _)| &table.name);
        if let Some(name) = names.find_map(|name| commit.schema.find_virtual_table(name)) {
            bail!(SqlError, "it changes the virtual table {name:?}");
        }
        let mut tables = self.ordinary_tables.iter();
        tables.try_for_each(|(table, _)| commit.overrides.check_table(commit.replica, &table.name))
    }
}

/// The records that one transaction has changed.
pub struct ChangedRecords {
    /// For each table of the schema.
    all_changes: Vec<TreeChanges>,
}

impl ChangedRecords {
    /// Compares `pages` with their base, which is what `replica` reads.
    pub fn find(replica: &Replica, pages: TransactionPages<'_>) -> Result<(Arc<Schema>, Self)> {
        const SCHEMA_MESSAGE: &str = "it changes the schema or the database header";
        if pages.base_page_count == 0 {
            bail!(SqlError, "{SCHEMA_MESSAGE}");
        }
        let mut comparison = Comparison::new(pages)?;
        if comparison.has_changed_schema {
            bail!(SqlError, "{SCHEMA_MESSAGE}");
        }
        let schema = Schema::read(replica)?;
        let index_roots = Vec::from_iter(schema.indexes.iter().map(|index| index.root));
        let all_changes = comparison.compare_trees(&schema.table_roots, &index_roots)?;
        Ok((schema, Self { all_changes }))
    }

    /// Iterates over the values of the old and the new records.
    pub fn iterate_values(&self) -> impl Iterator<Item = &Value> {
        let records =
            self.all_changes.iter().flat_map(|it| it.old_records.iter().chain(&it.new_records));
        records.flat_map(|record| &record.values)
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

    /// Lists the changed keys, and derives a script that makes these changes. `record_script` records it.
    pub fn derive_changes(
        self,
        commit: &Commit,
        mut record_script: impl FnMut(Script) -> Result<Script>,
    ) -> Result<DerivedChanges> {
        let Commit { replica, schema, log, .. } = *commit;
        let texts = BTreeSet::from_iter(log.statements.iter().map(|it| &*it.text.sql));
        let writes =
            BTreeMap::from_iter(texts.into_iter().map(|it| (it, WriteStatement::parse(it))));
        let find_write = |it: &LoggedStatement| writes[&*it.text.sql].as_ref();
        let runs = log.statements.iter().map(|it| StatementRun::new(log, it, find_write(it)));
        let mut runs = Vec::from_iter(runs);
        let mut written = self.list_written_tables(commit, &runs)?;
        let tables = &mut written.ordinary_tables;
        add_replayed_events(commit, &mut runs, tables);
        let mut events =
            EventsByRow::collect_events(&runs, &Vec::from_iter(tables.iter().map(|it| &it.0)));
        events.0.retain(|name, _| schema.find_virtual_table(name).is_none());
        for (table, changes) in tables {
            let records = read_unchanged_rows(replica, table, &events, changes)?;
            for record in records.iter().filter(|_| !log.is_complete) {
                events.clear_inserts(table, record);
            }
            changes.old_records.extend_from_slice(&records);
            changes.new_records.extend(records);
        }
        let WrittenTables { ordinary_tables: tables, shadow_tables, counters } = &written;
        let keys = list_keys(commit, tables.iter().chain(shadow_tables), &runs, &events);
        let script = written.check_repeatability(commit).and_then(|()| {
            let hidden_writes = list_hidden_writes(commit, &runs, tables);
            let mut reads = Reads::collect_reads(commit, &runs, tables, &hidden_writes)?;
            let based_on = reads.build_token()?;
            let triggers = TriggerWrites::find_writes(commit, &runs);
            let causes =
                triggers.may_update_rows.then(|| find_causes(commit, &runs, &triggers)).flatten();
            let has_refusal = replica.get_status().refused_write_count > 0;
            let derivation = Derivation {
                queued_sequences: Some(commit.base.borrow().get_queued_sequences()),
                named_integers: if has_refusal { list_named_integers(&runs) } else { Vec::new() },
                computed_columns: triggers.computed_columns,
                unconfirmed_columns: list_unconfirmed_columns(commit, &hidden_writes),
                ..Derivation::default()
            };
            let (counters, runs, events, reads) = (&counters.new_records, &runs, &events, &reads);
            let inputs = ScriptInputs { commit, tables, counters, runs, events, reads, derivation };
            record_best_script(&inputs, causes.as_ref(), |script| {
                // The guards of the schema compare its names, and need the built-in NOCASE.
                let statements =
                    script.statements.iter().filter(|it| !has_keyword(&it.sql, &["sqlite_schema"]));
                commit.replaced_collations.check_statements(
                    replica,
                    statements,
                    script.settings,
                )?;
                record_script(Script { based_on: based_on.clone(), ..script })
            })
        });
        Ok(DerivedChanges { keys, script })
    }

    fn list_written_tables(self, commit: &Commit, runs: &[StatementRun]) -> Result<WrittenTables> {
        let Commit { replica, schema, .. } = *commit;
        let targets = runs.iter().filter(|run| run.lacks_events()).filter_map(|run| run.write);
        let names = runs.iter().flat_map(|run| &run.events).map(|event| &*event.table);
        let names = BTreeSet::from_iter(names.chain(targets.map(|write| &*write.table)));
        let names = BTreeSet::from_iter(names.into_iter().filter_map(|it| schema.find_table(it)));
        let changed_tables: Vec<_> = (schema.table_names.iter().zip(self.all_changes))
            .filter(|(name, changes)| {
                !changes.old_records.is_empty()
                    || !changes.new_records.is_empty()
                    || names.contains(name.as_str())
            })
            .collect();
        let mut written = WrittenTables::default();
        for (name, mut changes) in changed_tables {
            if name == SEQUENCE_TABLE {
                written.counters = changes;
                continue;
            }
            let mut table = read_table(replica, name)?;
            if schema.find_virtual_table(name).is_some() {
                written.shadow_tables.push((table, changes));
                continue;
            }
            table.may_get_rowid_from_trigger = may_get_rowid_from_trigger(schema, &table);
            add_default_values(replica, &table, &mut changes)?;
            written.ordinary_tables.push((table, changes));
        }
        Ok(written)
    }
}

type WrittenTable = (Table, TreeChanges);

fn read_table(replica: &Replica, name: &str) -> Result<Table> {
    Table::parse(name, &replica.query_catalog(COLUMNS_SQL, params![name])?)
}
