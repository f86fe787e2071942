//! Makes the script of a COMMIT depend on what its transaction has read.
//!
//! Invariant: each read is compared by its result, or by the named columns of its whole tables, or
//! counts as changed. A conflict lists the difference, and only the application accepts it.
//!
//! The script has two of the transaction's states: the base, for a read token, and the final one. A
//! filter between two writes of its table is compared in both, and in each updated row. Any other query
//! between two writes is compared by its whole tables.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_client::{ReadToken, Script, Statement, Value, params};
use lazypage_core::script::{RowChangeKind, TokenQuery};
use lazypage_core::{Result, error};

use super::constraints::{
    format_row_query, list_failed_upsert_queries, list_foreign_key_queries,
    list_skipped_row_queries,
};
use super::events::{RowKey, StatementRun};
use super::foreign_keys::{ForeignKey, read_foreign_keys};
use super::queries::{Target, build_collision_query, has_default_rowid_name, list_queries};
use super::table::quote_name;
use super::triggers::is_fired_by;
use super::{Commit, read_table};
use crate::bound_sql::{BoundSql, Parameter};
use crate::words::{
    Names, has_keyword, has_subquery, list_equalities, split_before, split_list, split_words,
    strip_keyword,
};
use crate::write_statement::{Verb, WriteStatement};

/// Ends a query of the application among the statements of a derived script.
pub const READ_MARK: &str = " /* read */";
/// The application may have left a query after its first rows, so a run to its end needs limits. They
/// are shared in proportion once there are more than [`QUERIES_PER_LIMIT`] queries.
const MAX_INSTRUCTION_COUNT: u64 = 1_000_000;
const MAX_OUTPUT_BYTES: usize = 16 << 20;
const QUERIES_PER_LIMIT: usize = 16;
const MAX_QUERY_COUNT: usize = 2_000;
const MAX_TOTAL_SQL_BYTES: usize = 1 << 20;

/// The pragmas that read the header or the schema. Each is also a table, with the prefix `pragma_`.
const METADATA_PRAGMAS: [&str; 10] = [
    "application_id",
    "foreign_key_list",
    "index_info",
    "index_list",
    "index_xinfo",
    "schema_version",
    "table_info",
    "table_list",
    "table_xinfo",
    "user_version",
];
const METADATA_TABLES: [&str; 3] = ["sqlite_master", "sqlite_schema", "sqlite_sequence"];
const METADATA_QUERIES: [&str; 3] =
    ["PRAGMA application_id", "PRAGMA schema_version", "PRAGMA user_version"];
/// A query with one of these reads tables that it need not name.
const OPAQUE_NAMES: [&str; 3] = ["lazypage_query", "foreign_key_check", "pragma_foreign_key_check"];

const UNIQUE_KEYS_SQL: &str = r#"
    SELECT list.seq, iif(list.partial, '', lower(ifnull(info.name, ''))), info.coll
    FROM pragma_index_list(?) AS list, pragma_index_xinfo(list.name) AS info
    WHERE list."unique" AND info.key ORDER BY list.seq"#;

/// The SQL of the table `?1` and its triggers, its columns that have a default, and its own SQL.
const DEFINITION_SQL: &str = r#"
    SELECT group_concat(sql, char(10)), (SELECT group_concat(format('"%w"', name))
        FROM pragma_table_info(?1) WHERE dflt_value NOT LIKE 'null'), max(iif(type = 'table', sql, NULL))
    FROM sqlite_schema WHERE tbl_name = ?1 COLLATE NOCASE"#;

/// Returns each column that `table_sql`, a CREATE TABLE, gives a collation, with that collation.
fn list_column_collations(table_sql: &str) -> Vec<(String, String)> {
    let body = split_before(split_before(table_sql, &["("]).1, &[")"]).0;
    let mut collations = Vec::new();
    for mut sql in split_list(strip_keyword(body, "(").unwrap_or_default(), ",") {
        let get_first_word = |sql| split_words(sql).into_iter().next().unwrap_or_default().0;
        let column = get_first_word(sql);
        while let Some(rest) = strip_keyword(split_before(sql, &["collate"]).1, "collate") {
            collations.push((column.clone(), get_first_word(rest)));
            sql = rest;
        }
    }
    collations
}

pub fn read_target(commit: &Commit, name: &str) -> Result<Target> {
    let table = read_table(commit.replica, name)?;
    let parse_column = |row: &Vec<Value>| match &row[..] {
        [_, Value::Text(name), Value::Text(collation)] => (name.clone(), collation.clone()),
        _ => Default::default(),
    };
    let rows = commit.replica.query(UNIQUE_KEYS_SQL, params![name])?.rows.rows;
    let keys = rows.chunk_by(|a, b| a[0] == b[0]).map(|key| key.iter().map(parse_column).collect());
    let rowid_names = table.get_rowid_name().into_iter();
    let rowid_names = rowid_names.chain(has_default_rowid_name(&table).then_some("rowid"));
    let rowid_keys = rowid_names.map(|name| vec![(name.to_ascii_lowercase(), "BINARY".into())]);
    let definition = commit.replica.query(DEFINITION_SQL, params![name])?.rows.rows.concat();
    let [sql, default_names, table_sql] = [0, 1, 2].map(|index| match definition.get(index) {
        Some(Value::Text(text)) => text.to_ascii_lowercase(),
        Some(Value::NonUtf8Text(bytes)) => String::from_utf8_lossy(bytes).to_ascii_lowercase(),
        _ => String::new(),
    });
    let words = split_words(&sql);
    let has_action = |action: &str| {
        let mut pairs = words.array_windows();
        pairs.any(|[first, second]| ["conflict", "("].contains(&&*first.0) && second.0 == action)
    };
    Ok(Target {
        unique_keys: keys.chain(rowid_keys).collect(),
        table,
        column_collations: list_column_collations(&table_sql),
        columns_with_default: Names::from_sql(&default_names),
        may_skip_rows: has_action("ignore") || has_action("fail"),
        may_replace_rows: has_action("replace"),
        has_row_check: has_keyword(&sql, &["check", "raise"]),
    })
}

/// Returns whether a query with `names` reads the header or one of SQLite's own tables.
fn reads_metadata(names: &Names) -> bool {
    let prefix = if names.has_name("pragma") { "" } else { "pragma_" };
    METADATA_TABLES.iter().any(|name| names.has_name(name))
        || METADATA_PRAGMAS.iter().any(|name| names.has_name(&format!("{prefix}{name}")))
}

/// Returns whether each row of one table adds to the result of `sql` regardless of the other rows.
fn is_row_filter(commit: &Commit, sql: &str) -> bool {
    let (source, _) = split_before(split_before(sql, &["from"]).1, &["where", "order"]);
    let keywords = [
        "distinct",
        "except",
        "group",
        "having",
        "intersect",
        "join",
        "limit",
        "max",
        "min",
        "over",
        "union",
        "with",
    ];
    !has_keyword(sql, &keywords)
        && !has_keyword(source, &[",", "("])
        && !has_subquery(&sql.replacen(source, " ", 1))
        && !split_words(source).iter().any(|(name, _)| commit.schema.has_view(name))
}

pub fn may_have_fired_temporary_trigger(commit: &Commit) -> bool {
    let is_temporary = |name: &str| {
        !commit.schema.trigger_names.iter().any(|it| it == name)
            || commit.temporary_view_names.contains(name)
    };
    commit.log.may_have_untraced_trigger
        || commit.log.trigger_names.iter().any(|name| is_temporary(name))
}

/// What the other writes of a transaction can mean for a statement of a trigger.
#[derive(Default)]
struct TriggerContext {
    /// A trigger inherits the conflict clause of the statement that fires it.
    inherits_ignore: bool,
    inherits_replace: bool,
    /// Whether a statement that can fire a trigger may have failed.
    may_have_failed: bool,
    has_update_hook: bool,
    /// The targets of DELETE, in lowercase.
    deleted_table_names: BTreeSet<String>,
}

/// The reads of one transaction.
pub struct Reads<'a> {
    commit: &'a Commit<'a>,
    /// By table: the indexes of the first and the last statement that may have changed it.
    write_ranges: BTreeMap<&'a str, [usize; 2]>,
    base_queries: Vec<TokenQuery>,
    /// They follow the row changes.
    pub final_queries: Vec<Statement>,
    /// By table: the columns that are compared in all its rows.
    scanned_columns: BTreeMap<&'a str, Names>,
    /// By table: the columns that are compared in its updated rows.
    pub row_columns: BTreeMap<&'a str, Names>,
    /// The queries so far, each with the states that it is compared in.
    known_queries: BTreeSet<String>,
    sql_byte_count: usize,
    /// Whether [`METADATA_QUERIES`] stand for a read that cannot be repeated.
    compares_all_metadata: bool,
    trigger_context: TriggerContext,
    /// The enforced foreign keys, once a write may have failed.
    foreign_keys: Option<Vec<ForeignKey>>,
}

impl<'a> Reads<'a> {
    /// `scanned_columns` are compared in all rows of their tables, besides the reads of `runs`.
    pub fn collect_reads(
        commit: &'a Commit<'a>,
        runs: &[StatementRun],
        scanned_columns: BTreeMap<&'a str, Names>,
    ) -> Result<Self> {
        let (write_ranges, base_queries, final_queries, row_columns) = Default::default();
        let mut reads = Self {
            commit,
            write_ranges,
            base_queries,
            final_queries,
            scanned_columns,
            row_columns,
            known_queries: BTreeSet::new(),
            sql_byte_count: 0,
            compares_all_metadata: false,
            trigger_context: TriggerContext::default(),
            foreign_keys: None,
        };
        let (schema, mut targets) = (commit.schema, BTreeMap::new());
        for (index, run) in runs.iter().enumerate() {
            let Some(write) = run.write else { continue };
            reads.observe_write(write);
            reads.trigger_context.has_update_hook |= !run.logged.events.is_empty();
            let names = run.events.iter().map(|event| &*event.table).chain([&*write.table]);
            for name in
                BTreeSet::from_iter(names).into_iter().filter_map(|it| schema.find_table(it))
            {
                reads.write_ranges.entry(name).or_insert([index; 2])[1] = index;
            }
        }
        for (index, run) in runs.iter().enumerate() {
            let text = &run.logged.text;
            let Some(write) = run.write else {
                reads.add_query(index, text, &text.sql);
                continue;
            };
            let name = schema.find_table(&write.table);
            if let Some(name) = name.filter(|name| !targets.contains_key(name)) {
                targets.insert(name, read_target(commit, name)?);
            }
            // Outside BEGIN, such an INSERT commits only if it has inserted every row.
            let is_plain_insert =
                write.verb == Verb::Insert && !write.is_ignoring && write.upsert_clauses.is_empty();
            let count_rows = || if is_plain_insert { usize::MAX } else { run.count_target_rows() };
            let row_count = run.logged.row_count.unwrap_or_else(count_rows);
            for sql in list_queries(write, name.map(|name| &targets[name]), row_count) {
                reads.add_query(index, text, &sql);
            }
            match name {
                Some(name) => reads.add_constraints(&runs[..index], run, write, &targets[name])?,
                None => {
                    reads.trigger_context.may_have_failed |=
                        schema.has_view(&write.table) && run.logged.events.is_empty()
                }
            }
            // An upsert selects the rows that it updates by a unique key.
            if let Some(name) = name.filter(|_| !write.upsert_clauses.is_empty()) {
                for (column, _) in targets[name].unique_keys.iter().flatten() {
                    let names = reads.row_columns.entry(name).or_default();
                    names.add_name(if column.is_empty() { "*" } else { column });
                }
            }
        }
        commit.log.script_queries.iter().for_each(|sql| reads.scan_named_tables(sql));
        if !commit.log.is_complete
            || commit.log.has_untraced_read
            || may_have_fired_temporary_trigger(commit)
        {
            reads.scan_accessed_tables();
        }
        Ok(reads)
    }

    /// Call it for each write, also of a trigger, before the first [`Self::add_trigger`].
    pub fn observe_write(&mut self, write: &WriteStatement) {
        let (context, has_trigger) =
            (&mut self.trigger_context, self.commit.schema.has_trigger(&write.table));
        context.inherits_ignore |= has_trigger && write.is_ignoring;
        context.inherits_replace |= has_trigger && write.is_replace;
        context
            .deleted_table_names
            .extend((write.verb == Verb::Delete).then(|| write.table.clone()));
    }

    fn load_foreign_keys(&mut self) -> Result<&[ForeignKey]> {
        if self.foreign_keys.is_none() && self.commit.enforces_foreign_keys {
            self.foreign_keys = Some(read_foreign_keys(self.commit.replica)?);
        }
        Ok(self.foreign_keys.as_deref().unwrap_or_default())
    }

    /// Returns whether `sql` had a row before statement `index`, if the base shows that.
    fn probe_query(&self, index: usize, text: &BoundSql, sql: &str) -> Option<bool> {
        let (names, table_names) = self.commit.schema.resolve_names(sql);
        let mut ranges = table_names.iter().filter_map(|name| self.write_ranges.get(name));
        if ranges.any(|[first, _]| *first < index) || !self.is_repeatable(&names, sql) {
            return None;
        }
        let query =
            text.bind_parameters(&self.commit.rename_schemas(sql), Parameter::get_key_value)?;
        let query = self.run_query(&query, self.known_queries.len() + 1)?;
        Some(!query.statement.expect?.result?.sample?.rows.is_empty())
    }

    /// Returns whether the UPDATE or DELETE `write` matches neither a row of the base, nor one that
    /// `earlier_runs` have written.
    fn has_no_match(
        &self,
        earlier_runs: &[StatementRun],
        text: &BoundSql,
        write: &WriteStatement,
        target: &Target,
    ) -> bool {
        let has_all_events = |run: &StatementRun| {
            run.write.is_none_or(|it| it.table != write.table)
                || (run.logged.row_count == Some(run.count_target_rows()) && !run.has_guessed_rows)
        };
        let events = (earlier_runs.iter().flat_map(|run| &run.events)).filter(|it| {
            it.kind != RowChangeKind::Delete && it.table.eq_ignore_ascii_case(&write.table)
        });
        let rowids = Option::<Vec<_>>::from_iter(events.map(|event| match event.key {
            RowKey::Rowid(rowid) => Some(rowid.to_string()),
            RowKey::Primary(_) => None,
        }));
        let Some(rowids) = rowids.map(|rowids| rowids.join(",")) else { return false };
        let is_empty = |sql: &str| self.probe_query(0, text, sql) == Some(false);
        let selects_other_rowid = |(column, value): &(String, &str)| {
            target.table.get_rowid_name().is_some_and(|it| it.eq_ignore_ascii_case(column))
                && is_empty(&format!("SELECT 1 WHERE CAST(({value}) AS NUMERIC) IN ({rowids})"))
        };
        let sql = format_row_query(write, "1");
        is_row_filter(self.commit, &sql)
            && earlier_runs.iter().all(has_all_events)
            && (rowids.is_empty()
                || list_equalities(write.condition).iter().any(selects_other_rowid))
            && is_empty(&sql)
    }

    /// Adds the reads of the constraints that may have rejected a row of `run`.
    fn add_constraints(
        &mut self,
        earlier_runs: &[StatementRun],
        run: &StatementRun,
        write: &WriteStatement,
        target: &Target,
    ) -> Result<()> {
        let (index, text) = (earlier_runs.len(), &run.logged.text);
        // SQLite reports the same for a statement that fails and for one that matches no row.
        let may_have_failed = run.logged.row_count == Some(0) || has_keyword(&text.sql, &["fail"]);
        let changed_count = run.logged.row_count.filter(|_| !may_have_failed).unwrap_or(0);
        let format_surplus_query =
            || format!("{} LIMIT 1 OFFSET {changed_count}", format_row_query(write, "1"));
        let queries = if write.verb == Verb::Insert {
            let mut collisions = (target.unique_keys.iter())
                .filter_map(|key| build_collision_query(write, &target.table, key));
            let is_single_row = write.list_value_rows().is_some_and(|rows| rows.len() == 1);
            // Such a collision is compared already, and suffices to reject the row.
            if !may_have_failed
                || (is_single_row
                    && !(write.is_replace || target.may_replace_rows)
                    && write.assignments.is_empty()
                    && collisions.any(|sql| self.probe_query(index, text, &sql) == Some(true)))
            {
                return Ok(());
            }
            list_failed_upsert_queries(write, target)
        } else if (may_have_failed || write.is_ignoring || target.may_skip_rows)
            && self.probe_query(index, text, &format_surplus_query()) != Some(false)
            && (index > MAX_QUERY_COUNT || !self.has_no_match(earlier_runs, text, write, target))
        {
            list_skipped_row_queries(write, target)
        } else {
            return Ok(());
        };
        queries.iter().for_each(|sql| self.add_query(index, text, sql));
        if may_have_failed {
            let schema = self.commit.schema;
            self.trigger_context.may_have_failed |= schema.has_trigger(&write.table);
            let (queries, descendants) =
                list_foreign_key_queries(write, target, self.load_foreign_keys()?);
            queries.iter().for_each(|sql| self.add_query(index, text, sql));
            // The trigger of a failed cascade leaves no event.
            let may_fire = |(table, sql): &(String, String)| {
                descendants.iter().any(|name| name.eq_ignore_ascii_case(table))
                    && !is_fired_by(sql, "INSERT")
            };
            if schema.triggers.iter().any(may_fire) {
                self.scan_accessed_tables();
            }
        }
        Ok(())
    }

    /// Adds the constraints of `write`, a statement of a trigger, and the cells to which it may have
    /// assigned their current values without an event.
    fn add_unconfirmed_write(
        &mut self,
        write: &WriteStatement,
        target: &Target,
        has_matched: bool,
    ) -> Result<()> {
        let context = &self.trigger_context;
        let has_events =
            has_matched || (context.has_update_hook && target.table.get_rowid_name().is_some());
        let may_replace_row = write.verb == Verb::Insert
            && (write.is_replace
                || target.may_replace_rows
                || context.inherits_replace
                || context.deleted_table_names.contains(&write.table));
        let columns =
            write.assignments.iter().map(|it| &*it.0).chain(may_replace_row.then_some("*"));
        if let Some(name) = self.commit.schema.find_table(&write.table).filter(|_| !has_events) {
            columns.for_each(|it| self.scanned_columns.entry(name).or_default().add_name(it));
        }
        let mut queries = Vec::new();
        if write.verb != Verb::Insert && self.may_reject_row(write, target) {
            queries = list_skipped_row_queries(write, target);
        }
        if self.trigger_context.may_have_failed {
            queries.extend(list_foreign_key_queries(write, target, self.load_foreign_keys()?).0);
        }
        queries.iter().for_each(|query| self.scan_named_tables(query));
        Ok(())
    }

    /// Returns whether a constraint may have rejected a row of `write`, a statement of a trigger.
    fn may_reject_row(&self, write: &WriteStatement, target: &Target) -> bool {
        let TriggerContext { inherits_ignore, may_have_failed, .. } = self.trigger_context;
        write.is_ignoring || target.may_skip_rows || inherits_ignore || may_have_failed
    }

    /// Returns whether a script can repeat the query `sql`, whose words are `names`.
    fn is_repeatable(&self, names: &Names, sql: &str) -> bool {
        !["random", "randomblob"].iter().any(|name| names.has_name(name))
            && self.commit.overrides.find_call(sql).is_ok_and(|name| name.is_none())
            && self.known_queries.len() < MAX_QUERY_COUNT
    }

    /// Adds the reads of a trigger of `table_name`. `statements` are its WHEN clause and its body,
    /// with a parameter for each of `row_names`, the columns of `old` and `new`. `has_matched` says
    /// whether each of its runs has changed a row of a table.
    pub fn add_trigger(
        &mut self,
        table_name: &str,
        row_names: &Names,
        statements: &[String],
        has_matched: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let schema = self.commit.schema;
        if let Some(name) = schema.find_table(table_name) {
            self.row_columns.entry(name).or_default().add_names(row_names);
        }
        for sql in statements {
            let Some(write) = WriteStatement::parse(sql) else {
                self.scan_named_tables(sql);
                continue;
            };
            let target = schema.find_table(&write.table).map(|it| read_target(self.commit, it));
            let target = target.transpose()?;
            let mut may_skip_row = (write.verb != Verb::Insert && !has_matched(&write.table))
                || write.is_ignoring
                || has_keyword(write.upsert_clauses, &["where", "nothing"]);
            if let Some((name, target @ Target { table, unique_keys, .. })) =
                schema.find_table(&write.table).zip(target.as_ref())
            {
                self.row_columns.entry(name).or_default().add_sql(sql);
                self.add_unconfirmed_write(&write, target, has_matched(&write.table))?;
                may_skip_row |= self.may_reject_row(&write, target);
                let is_key = |name: &String| {
                    unique_keys.iter().flatten().any(|it| it.0.eq_ignore_ascii_case(name))
                };
                let names = Names::from_sql(write.condition);
                may_skip_row |= table.all_names.iter().any(|it| names.has_name(it) && !is_key(it));
            }
            let queries = list_queries(&write, target.as_ref(), usize::from(!may_skip_row));
            queries.iter().for_each(|query| self.scan_named_tables(query));
        }
        Ok(())
    }

    fn scan_accessed_tables(&mut self) {
        self.compares_all_metadata = true;
        for name in &self.commit.schema.accessed_table_names {
            self.scanned_columns.entry(name).or_default().add_sql("*, rowid");
        }
    }

    fn scan_named_tables(&mut self, sql: &str) {
        let (names, table_names) = self.commit.schema.resolve_names(sql);
        for name in table_names {
            self.scanned_columns.entry(name).or_default().add_names(&names);
            // The rows of a full-text table lack their rowids, and need not show what is indexed.
            for shadow_name in self.commit.schema.iterate_shadow_tables(name) {
                self.scanned_columns.entry(shadow_name).or_default().add_name("*");
            }
        }
        self.compares_all_metadata |= reads_metadata(&names);
    }

    /// Runs `query` on the base. Returns `None` if that fails, needs a fetch, or exceeds its share of
    /// the limits among `query_count` queries.
    fn run_query(&self, query: &Statement, query_count: usize) -> Option<TokenQuery> {
        let (statements, settings) = (vec![query.clone()], self.commit.settings);
        let script = Script { statements, settings, ..Script::default() };
        let divisor = query_count.div_ceil(QUERIES_PER_LIMIT);
        let token = self.commit.base.record_queries(
            script,
            MAX_INSTRUCTION_COUNT / divisor as u64,
            MAX_OUTPUT_BYTES / divisor,
        );
        token.ok()?.queries.pop()
    }

    /// Adds `sql`, which statement `index` has read with the parameters of `text`.
    fn add_query(&mut self, index: usize, text: &BoundSql, sql: &str) {
        let commit = self.commit;
        let (names, table_names) = commit.schema.resolve_names(sql);
        let mut opaque_names =
            commit.temporary_view_names.iter().map(|it| &**it).chain(OPAQUE_NAMES);
        if opaque_names.any(|name| names.has_name(name)) {
            self.scan_accessed_tables();
        }
        if table_names.is_empty() && !reads_metadata(&names) {
            return;
        }
        let is_repeatable = self.is_repeatable(&names, sql);
        let query = text.bind_parameters(&commit.rename_schemas(sql), Parameter::get_exact_value);
        let Some(mut query) = query.filter(|_| is_repeatable) else {
            return self.scan_named_tables(sql);
        };
        // Neither the base nor the final state has those changes.
        let undone_names = &commit.log.statements[index].undone_table_names;
        if table_names.iter().chain([&"*"]).any(|name| undone_names.contains(*name)) {
            return self.scan_named_tables(sql);
        }
        let ranges = || table_names.iter().filter_map(|name| self.write_ranges.get(name));
        let follows_write = ranges().any(|[first, _]| *first < index);
        let precedes_write = ranges().any(|[_, last]| *last >= index);
        // The limits on the base do not show that a recursion ends after the writes.
        if follows_write && names.has_name("with") && names.has_name("union") {
            return self.scan_named_tables(sql);
        }
        if follows_write && precedes_write && !is_row_filter(commit, sql) {
            return self.scan_named_tables(sql);
        }
        let identity =
            format!("{:?}", (&query.sql, &query.parameters, follows_write, precedes_write));
        if self.known_queries.contains(&identity) {
            return;
        }
        self.sql_byte_count += identity.len();
        self.known_queries.insert(identity);
        let is_within_limit = self.sql_byte_count <= MAX_TOTAL_SQL_BYTES;
        let Some(base_query) =
            is_within_limit.then(|| self.run_query(&query, self.known_queries.len())).flatten()
        else {
            return self.scan_named_tables(sql);
        };
        self.base_queries.extend((precedes_write || !follows_write).then_some(base_query));
        query.sql += READ_MARK;
        self.final_queries.extend(follows_write.then_some(query));
        for name in table_names.into_iter().filter(|_| follows_write && precedes_write) {
            self.row_columns.entry(name).or_default().add_names(&names);
        }
    }

    /// Compares whole tables in place of [`Self::final_queries`].
    pub fn remove_final_queries(&mut self) {
        for query in std::mem::take(&mut self.final_queries) {
            self.scan_named_tables(&query.sql);
        }
    }

    /// Returns the query of `names` in all rows of the table `name`. If those are not at hand, it has
    /// an expectation that no result meets.
    fn build_scan(&self, name: &str, names: &Names) -> Result<TokenQuery> {
        let table =
            self.commit.schema.find_table(name).map(|it| read_table(self.commit.replica, it));
        let table = table.transpose()?;
        let run_scan = |names: &Names, limit| {
            let columns = table.as_ref().map_or("*".into(), |it| it.format_read_columns(names));
            let sql = format!("SELECT {columns} FROM {}{limit}", quote_name(name));
            self.run_query(&Statement::new(sql), self.scanned_columns.len())
        };
        if let Some(query) = run_scan(names, "") {
            return Ok(query);
        }
        let mut query = run_scan(&Names::default(), " LIMIT 0")
            .or_else(|| self.run_query(&Statement::new("SELECT 1"), 1))
            .ok_or_else(|| error!(NotResident, "its reads of {name:?} cannot be recorded"))?;
        for result in query.statement.expect.iter_mut().flat_map(|it| &mut it.result) {
            (result.digest, result.sample) = (!result.digest, None);
        }
        Ok(query)
    }

    pub fn build_token(&self) -> Result<Option<ReadToken>> {
        let mut queries = self.base_queries.clone();
        for (name, names) in &self.scanned_columns {
            queries.push(self.build_scan(name, names)?);
        }
        for sql in METADATA_QUERIES.into_iter().filter(|_| self.compares_all_metadata) {
            let query = self.run_query(&Statement::new(sql), 1);
            queries.push(query.ok_or_else(|| error!(NotResident, "{sql:?} cannot be recorded"))?);
        }
        Ok((!queries.is_empty()).then_some(ReadToken { queries }))
    }
}
