//! Makes the script of a COMMIT depend on what its transaction has read.
//!
//! Invariant: each read is compared by its result, or by the named columns of its whole tables, or
//! counts as changed. A conflict lists the difference, and only the application accepts it.
//!
//! The script has two of the transaction's states: the base, for a read token, and the final one. A
//! query between two writes of its tables is compared in both, and in each updated row.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_client::{ReadOptions, ReadToken, Script, Statement, Value, params};
use lazypage_core::script::TokenQuery;
use lazypage_core::{Result, error};

use super::events::StatementRun;
use super::queries::{Target, list_queries};
use super::table::quote_name;
use super::{Commit, read_table};
use crate::bound_sql::{BoundSql, Parameter};
use crate::words::{Names, split_before};
use crate::write_statement::{Verb, WriteStatement};

/// Ends a query of the application among the statements of a derived script.
pub const READ_MARK: &str = " /* read */";
/// The application may have left a query after its first rows.
const MAX_QUERY_ROW_COUNT: usize = 10_000;
const MAX_TOTAL_ROW_COUNT: usize = 100_000;
const MAX_QUERY_COUNT: usize = 2_000;
const MAX_TOTAL_SQL_BYTES: usize = 1 << 20;

const UNIQUE_KEYS_SQL: &str = r#"
    SELECT list.seq, iif(list.partial, '', lower(ifnull(info.name, ''))), info.coll
    FROM pragma_index_list(?) AS list, pragma_index_xinfo(list.name) AS info
    WHERE list."unique" AND info.key ORDER BY list.seq"#;

fn read_target(commit: &Commit, name: &str) -> Result<Target> {
    let table = read_table(commit.replica, name)?;
    let parse_column = |row: &Vec<Value>| match &row[..] {
        [_, Value::Text(name), Value::Text(collation)] => (name.clone(), collation.clone()),
        _ => Default::default(),
    };
    let rows = commit.replica.query(UNIQUE_KEYS_SQL, params![name])?.rows.rows;
    let keys = rows.chunk_by(|a, b| a[0] == b[0]).map(|key| key.iter().map(parse_column).collect());
    let rowid_names = table.get_rowid_name().into_iter().flat_map(|name| [name, "rowid"]);
    let rowid_keys = rowid_names.map(|name| vec![(name.to_ascii_lowercase(), "BINARY".into())]);
    Ok(Target { unique_keys: keys.chain(rowid_keys).collect(), table })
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
    row_count: usize,
}

impl<'a> Reads<'a> {
    pub fn collect_reads(commit: &'a Commit<'a>, runs: &[StatementRun]) -> Result<Self> {
        let (write_ranges, base_queries, final_queries, scanned_columns, row_columns) =
            Default::default();
        let mut reads = Self {
            commit,
            write_ranges,
            base_queries,
            final_queries,
            scanned_columns,
            row_columns,
            known_queries: BTreeSet::new(),
            sql_byte_count: 0,
            row_count: 0,
        };
        let (schema, mut targets) = (commit.schema, BTreeMap::new());
        for (index, run) in runs.iter().enumerate() {
            let Some(write) = run.write else { continue };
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
            // It may have assigned the current value to any row.
            if run.lacks_events() && (write.is_replace || !write.assignments.is_empty()) {
                let names = Names::from_sql(if write.is_replace { "*" } else { &text.sql });
                name.inspect(|it| reads.scanned_columns.entry(it).or_default().add_names(&names));
            }
        }
        if !commit.log.is_complete {
            reads.scan_accessed_tables();
        }
        Ok(reads)
    }

    /// Adds the reads of a trigger of `table_name`. `statements` are its WHEN clause and its body,
    /// with a parameter for each of `row_names`, the columns of `old` and `new`.
    pub fn add_trigger(
        &mut self,
        table_name: &str,
        row_names: &Names,
        statements: &[String],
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
            let row_count = usize::from(!write.is_ignoring);
            let queries = list_queries(&write, target.transpose()?.as_ref(), row_count);
            queries.iter().for_each(|query| self.scan_named_tables(query));
        }
        Ok(())
    }

    fn scan_accessed_tables(&mut self) {
        for name in &self.commit.schema.accessed_table_names {
            self.scanned_columns.entry(name).or_default().add_name("*");
        }
    }

    fn scan_named_tables(&mut self, sql: &str) {
        let (names, table_names) = self.commit.schema.resolve_names(sql);
        for name in table_names {
            self.scanned_columns.entry(name).or_default().add_names(&names);
        }
    }

    /// Runs `query` on the base. Returns `None` if that fails, needs a fetch, or has too many rows.
    fn run_query(&mut self, query: &Statement) -> Option<TokenQuery> {
        let (statements, settings) = (vec![query.clone()], self.commit.settings);
        let script = Script { statements, settings, ..Script::default() };
        let result =
            self.commit.create_local_replica().query_script(&script, ReadOptions::default());
        let mut result = result.ok().filter(|result| result.view == self.commit.base.get_view())?;
        self.row_count += result.rows.rows.len();
        result.read_token.queries.pop().filter(|_| result.rows.rows.len() <= MAX_QUERY_ROW_COUNT)
    }

    /// Adds `sql`, which statement `index` has read with the parameters of `text`.
    fn add_query(&mut self, index: usize, text: &BoundSql, sql: &str) {
        let commit = self.commit;
        let (names, table_names) = commit.schema.resolve_names(sql);
        let mut opaque_names =
            commit.temporary_view_names.iter().map(|it| &**it).chain(["lazypage_query"]);
        if opaque_names.any(|name| names.has_name(name)) {
            self.scan_accessed_tables();
        }
        if table_names.is_empty() {
            return;
        }
        let is_repeatable = !["random", "randomblob"].iter().any(|name| names.has_name(name))
            && commit.overrides.find_call(sql).is_ok_and(|name| name.is_none())
            && self.known_queries.len() < MAX_QUERY_COUNT
            && self.row_count < MAX_TOTAL_ROW_COUNT;
        let query = text.bind_parameters(&commit.rename_schemas(sql), Parameter::get_exact_value);
        let Some(mut query) = query.filter(|_| is_repeatable) else {
            return self.scan_named_tables(sql);
        };
        if split_before(sql, &["limit"]).1.is_empty() {
            query.sql += &format!(" LIMIT {}", MAX_QUERY_ROW_COUNT + 1);
        }
        let ranges = || table_names.iter().filter_map(|name| self.write_ranges.get(name));
        let follows_write = ranges().any(|[first, _]| *first < index);
        let precedes_write = ranges().any(|[_, last]| *last >= index);
        let identity =
            format!("{:?}", (&query.sql, &query.parameters, follows_write, precedes_write));
        if self.known_queries.contains(&identity) {
            return;
        }
        self.sql_byte_count += identity.len();
        self.known_queries.insert(identity);
        let is_within_limit = self.sql_byte_count <= MAX_TOTAL_SQL_BYTES;
        let Some(base_query) = is_within_limit.then(|| self.run_query(&query)).flatten() else {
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
    fn build_scan(&mut self, name: &str, names: &Names) -> Result<TokenQuery> {
        let columns = match self.commit.schema.find_table(name) {
            Some(_) => {
                read_table(self.commit.replica, name)?.format_selection(|it| names.has_column(it)).0
            }
            None => "*".into(),
        };
        let build_query = |limit| {
            Statement::new(format!("SELECT {columns} FROM {} LIMIT {limit}", quote_name(name)))
        };
        if let Some(query) = self.run_query(&build_query(MAX_QUERY_ROW_COUNT + 1)) {
            return Ok(query);
        }
        let mut query = (self.run_query(&build_query(0)))
            .ok_or_else(|| error!(NotResident, "its reads of {name:?} cannot be recorded"))?;
        for result in query.statement.expect.iter_mut().flat_map(|it| &mut it.result) {
            (result.digest, result.sample) = (!result.digest, None);
        }
        Ok(query)
    }

    pub fn build_token(&mut self) -> Result<Option<ReadToken>> {
        let mut queries = self.base_queries.clone();
        for (name, names) in self.scanned_columns.clone() {
            queries.push(self.build_scan(name, &names)?);
        }
        Ok((!queries.is_empty()).then_some(ReadToken { queries }))
    }
}
