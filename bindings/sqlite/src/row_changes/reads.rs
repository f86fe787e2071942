//! Makes the script of a COMMIT depend on what its transaction has read.
//!
//! Invariant: the key range of every page that a statement has accessed is compared, unless `queries.rs`
//! or `writes.rs` proves that a narrower check covers that statement. A range that cannot be compared
//! counts as changed. A conflict lists the difference, and only the application accepts it.
//!
//! Every check is a query of the base, in the script's read token. `journal/decisions/extension-read-ranges.md`
//! has the alternatives.

mod filters;
mod program;
mod queries;
mod ranges;
mod writes;

use std::collections::{BTreeMap, BTreeSet};

use lazypage_client::{ReadToken, Script, Statement};
use lazypage_core::script::{ResultExpectation, TokenQuery};
use lazypage_core::{PageSet, Result, error};
use lazypage_sqlite_format::quote_identifier;

use self::filters::Filter;
use self::ranges::{MAX_ADDED_ENTRY_COUNT, TreeRanges};
use self::writes::Writes;
use super::events::StatementRun;
use super::hidden_writes::HiddenWrite;
use super::triggers::may_have_fired_temporary_trigger;
use super::{Commit, WrittenTable, read_table};
use crate::page_accesses::PageAccesses;
use crate::words::Names;

/// The application may have left a query after its first rows, so a run to its end needs limits. They
/// are shared in proportion once there are more than [`QUERIES_PER_LIMIT`] queries.
const MAX_INSTRUCTION_COUNT: u64 = 1_000_000;
const MAX_OUTPUT_BYTES: usize = 16 << 20;
const QUERIES_PER_LIMIT: usize = 16;
/// Applies separately to the narrower checks and to the ranges.
const MAX_QUERY_COUNT: usize = 2_000;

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
const SCHEMA_TABLES: [&str; 2] = ["sqlite_master", "sqlite_schema"];
const METADATA_QUERIES: [&str; 3] =
    ["PRAGMA application_id", "PRAGMA schema_version", "PRAGMA user_version"];
const VIEW_SQL: &str = "SELECT name, sql FROM sqlite_schema WHERE name = ?";

/// Returns whether SQL with `names` reads the header or the schema. The VFS reports neither.
fn reads_metadata(names: &Names) -> bool {
    let prefix = if names.has_name("pragma") { "" } else { "pragma_" };
    SCHEMA_TABLES.iter().any(|name| names.has_name(name))
        || METADATA_PRAGMAS.iter().any(|name| names.has_name(&format!("{prefix}{name}")))
}

fn get_result_mut(query: &mut TokenQuery) -> Option<&mut ResultExpectation> {
    query.statement.expect.as_mut()?.result.as_mut()
}

/// The reads of one transaction.
pub struct Reads<'a> {
    commit: &'a Commit<'a>,
    /// The pages that write cursors have accessed, up to the end of the current statement. The VFS
    /// reports each only once, and their rows may have moved to other pages.
    write_pages: PageSet,
    queries: Vec<TokenQuery>,
    /// By the text of each narrower check: whether its result has a row, or `None` if it has failed.
    known_results: BTreeMap<String, Option<bool>>,
    /// By SQL: the root pages that the replica's SQLite opens for it.
    known_plans: BTreeMap<String, Option<PageSet>>,
    sql_byte_count: usize,
    /// By table and the names of the compared columns: the pages whose ranges are compared.
    read_ranges: BTreeMap<(&'a str, Names), PageSet>,
    /// Like `read_ranges`, for the tables in which the script may lack a written row. Such a range
    /// also stands for the check of `row_columns` in that row.
    write_ranges: BTreeMap<&'a str, (Names, PageSet)>,
    /// By table: the columns that are compared in all its rows.
    scanned_columns: BTreeMap<&'a str, Names>,
    /// By table: the columns that the script compares in its updated rows.
    pub row_columns: BTreeMap<&'a str, Names>,
    /// The views whose definitions have selected a range.
    view_names: BTreeSet<&'a str>,
    /// Whether [`METADATA_QUERIES`] stand for a read that cannot be repeated.
    compares_all_metadata: bool,
}

impl<'a> Reads<'a> {
    pub fn collect_reads(
        commit: &'a Commit<'a>,
        runs: &[StatementRun],
        tables: &[WrittenTable],
        hidden_writes: &[HiddenWrite<'a, '_>],
    ) -> Result<Self> {
        let (log, schema) = (commit.log, commit.schema);
        let mut reads = Self {
            commit,
            write_pages: PageSet(
                &*log.accesses.cached_pages | &*log.accesses.unattributed.write_pages,
            ),
            queries: Vec::new(),
            known_results: BTreeMap::new(),
            known_plans: BTreeMap::new(),
            sql_byte_count: 0,
            read_ranges: BTreeMap::new(),
            write_ranges: BTreeMap::new(),
            scanned_columns: BTreeMap::new(),
            row_columns: BTreeMap::new(),
            view_names: BTreeSet::new(),
            compares_all_metadata: false,
        };
        // These have run in the replica's SQLite, whose accesses are not reported.
        for sql in &log.script_queries {
            let (names, table_names) = schema.resolve_names(sql);
            reads.add_unreported_reads(&names);
            for name in table_names.into_iter().filter_map(|name| schema.find_table(name)) {
                reads.scanned_columns.entry(name).or_default().add_names(&names);
            }
        }
        if !log.is_complete || log.has_untraced_read || may_have_fired_temporary_trigger(commit) {
            reads.write_pages.clone_from(&log.accesses.all.write_pages);
            reads.add_unknown_statement(&log.accesses.all);
            return Ok(reads);
        }
        let mut writes = Writes::new(commit, runs, tables)?;
        // The accesses of a cursor include those of the statements between its steps.
        let (mut all_names, mut shared_accesses) = (Names::default(), PageAccesses::default());
        for (index, run) in runs.iter().enumerate() {
            let accesses = run.logged.get_accesses();
            let (mut names, table_names) = schema.resolve_names(&run.logged.text.sql);
            // The statement that has called a virtual table stands for the SQL of that table.
            let mut internal_names =
                Vec::from_iter(schema.iterate_internal_tables(&names)).into_iter();
            if run.logged.is_nested
                && table_names.is_empty()
                && internal_names.any(|name| schema.find_virtual_table(name).is_some())
            {
                continue;
            }
            let is_unknown = commit.temporary_view_names.iter().any(|name| names.has_name(name));
            if let Some(write) = run.write.filter(|_| !is_unknown) {
                names.add_names(&writes.add_write(&mut reads, index, write, &accesses));
            } else {
                *reads.write_pages |= &*accesses.write_pages;
                match is_unknown {
                    true => reads.add_unknown_statement(&accesses),
                    false => reads.add_query(&run.logged.text, &accesses.read_pages),
                }
            }
            match accesses.is_shared {
                true => shared_accesses.add_accesses(&accesses),
                false => reads.add_unexplained_accesses(&accesses, &names),
            }
            all_names.add_names(&names);
        }
        reads.add_unexplained_accesses(&shared_accesses, &all_names);
        reads.add_unexplained_accesses(&log.accesses.unattributed, &Names::default());
        reads.add_hidden_writes(hidden_writes);
        Ok(reads)
    }

    /// Compares `row_columns` in the rows that `writes` may have written, which the script can lack.
    fn add_hidden_writes(&mut self, writes: &[HiddenWrite<'a, '_>]) {
        for write in writes {
            self.row_columns.entry(write.table_name).or_default().add_names(&write.columns);
        }
        for HiddenWrite { table_name, run, .. } in writes {
            let names = self.row_columns[table_name].clone();
            let filter = run.write.and_then(|write| Filter::from_write(table_name, write));
            if filter
                .and_then(|filter| self.compare_filter(&run.logged.text, &filter, &names))
                .is_none()
            {
                self.add_write_ranges(table_name, &names, &PageSet::default());
            }
        }
    }

    /// Adds all that a statement with `accesses` can have read.
    fn add_unknown_statement(&mut self, accesses: &PageAccesses) {
        let schema = self.commit.schema;
        self.compares_all_metadata = true;
        let accesses = PageAccesses { write_pages: self.write_pages.clone(), ..accesses.clone() };
        self.add_unexplained_accesses(&accesses, &Names::default());
        // A virtual table can answer from what it has read in an earlier transaction.
        let mut names = Names::default();
        let tables = schema.iterate_accessed_trees(self.commit.read_pages).map(|(name, _)| name);
        let owners = tables.filter_map(|name| schema.find_virtual_table(name));
        owners.for_each(|name| names.add_name(name));
        for (name, _) in schema.iterate_accessed_trees(&accesses.read_pages) {
            names.add_name(name);
        }
        self.add_unreported_reads(&names);
    }

    /// Compares all columns in the accessed ranges of each table that `names` lacks.
    fn add_unexplained_accesses(&mut self, accesses: &PageAccesses, names: &Names) {
        let schema = self.commit.schema;
        let pages = PageSet(&*accesses.read_pages | &*accesses.write_pages);
        for (name, _) in schema.iterate_accessed_trees(&pages) {
            match schema.find_virtual_table(name) {
                Some(owner) if !names.has_name(owner) => {
                    self.add_unreported_reads(&Names::from_sql(&quote_identifier(owner)));
                }
                None if !names.has_name(name) && schema.find_table(name).is_some() => {
                    self.add_write_ranges(name, &Names::create_wildcard(), &pages);
                }
                _ => {}
            }
        }
    }

    /// Adds what SQL with `names` can read without a reported access: the header, the schema, SQLite's
    /// own tables, and the tables behind a virtual one.
    fn add_unreported_reads(&mut self, names: &Names) {
        let schema = self.commit.schema;
        self.compares_all_metadata |= reads_metadata(names);
        self.view_names.extend(schema.iterate_views(names).map(|(name, _)| name));
        for name in schema.iterate_internal_tables(names) {
            self.scanned_columns.insert(name, Names::create_wildcard());
        }
    }

    /// Compares the columns `names` in each b-tree of the tables `names` that `read_pages` has entered.
    fn add_read_ranges(&mut self, names: &Names, read_pages: &PageSet) {
        let schema = self.commit.schema;
        self.add_unreported_reads(names);
        let mut pages = self.write_pages.clone();
        for (_, root_index) in schema.iterate_accessed_trees(&self.write_pages) {
            pages.remove(root_index);
        }
        *pages |= &**read_pages;
        for (name, _) in schema.iterate_accessed_trees(read_pages) {
            if names.has_name(name) && schema.find_table(name).is_some() {
                **self.read_ranges.entry((name, names.clone())).or_default() |= &*pages;
                // The base can lack the entry of a written row in a partial or expression index.
                if self.write_pages.contains(schema.get_table_root(name) - 1) {
                    self.row_columns.entry(name).or_default().add_names(names);
                }
            }
        }
    }

    /// Compares the columns `names` in the pages of the table `name` that a write cursor may have
    /// accessed so far, and in `read_pages`.
    fn add_write_ranges(&mut self, name: &'a str, names: &Names, read_pages: &PageSet) {
        let (all_names, pages) = self.write_ranges.entry(name).or_default();
        all_names.add_names(names);
        **pages |= &*self.write_pages | &**read_pages;
    }

    /// Runs `query` on the base. Fails if that needs a fetch, or exceeds its share of the limits among
    /// `query_count` queries.
    fn run_query(&self, query: Statement, query_count: usize) -> Result<TokenQuery> {
        let (statements, settings) = (vec![query], self.commit.settings);
        let Commit { replica, replaced_collations, .. } = self.commit;
        replaced_collations.check_statements(replica, statements.iter(), settings)?;
        let divisor = query_count.div_ceil(QUERIES_PER_LIMIT).max(1);
        let mut token = self.commit.base.borrow().record_queries(
            Script { statements, settings, ..Script::default() },
            MAX_INSTRUCTION_COUNT / divisor as u64,
            MAX_OUTPUT_BYTES / divisor,
        )?;
        token.queries.pop().ok_or_else(|| error!(SqlError, "the statement is no query"))
    }

    /// Returns a query of the table `name` with an expectation that no result meets.
    fn build_failing_check(&self, name: &str) -> Result<TokenQuery> {
        let table = read_table(self.commit.replica, name);
        let columns =
            table.map_or("*".into(), |table| table.format_read_columns(&Names::default()));
        let sql = format!("SELECT {columns} FROM {} LIMIT 0", quote_identifier(name));
        let mut query = (self.run_query(Statement::new(sql), 1))
            .or_else(|_| self.run_query(Statement::new("SELECT 1"), 1))?;
        if let Some(result) = get_result_mut(&mut query) {
            (result.digest, result.sample) = (!result.digest, None);
        }
        Ok(query)
    }

    /// Adds the checks of the table `name` to `checks`.
    fn add_table_checks(&self, name: &'a str, checks: &mut Vec<TokenQuery>) -> Result<()> {
        let Commit { replica, schema, .. } = *self.commit;
        let run_query = |query, checks: &Vec<_>| match checks.len() {
            count @ ..MAX_QUERY_COUNT => self.run_query(query, count + 1),
            _ => Err(error!(LimitExceeded, "it has read over {MAX_QUERY_COUNT} key ranges")),
        };
        let build_scan = |columns: &str| {
            Statement::new(format!("SELECT {columns} FROM {}", quote_identifier(name)))
        };
        if schema.find_table(name).is_none() {
            checks.push(run_query(build_scan("*"), checks)?);
            return Ok(());
        }
        let table = read_table(replica, name)?;
        if let Some(names) = self.scanned_columns.get(name) {
            checks.push(run_query(build_scan(&table.format_read_columns(names)), checks)?);
        }
        let (mut pages_by_columns, mut all_pages) =
            (BTreeMap::<_, PageSet>::new(), PageSet::default());
        for ((_, names), pages) in self.read_ranges.iter().filter(|(key, _)| key.0 == name) {
            **pages_by_columns.entry(table.format_read_columns(names)).or_default() |= &**pages;
            *all_pages |= &**pages;
        }
        let add_index_checks = |tree: &TreeRanges, tree_name, checks: &mut Vec<_>| {
            self.commit.replaced_collations.check_index(replica, tree_name)?;
            for query in tree.build_index_queries(&table, tree_name)? {
                let mut check = run_query(query, checks)?;
                // Its records would mean nothing in a listing.
                get_result_mut(&mut check).into_iter().for_each(|result| result.sample = None);
                checks.push(check);
            }
            Ok::<_, lazypage_core::Error>(())
        };
        for (columns, pages) in &pages_by_columns {
            let tree = TreeRanges::find_ranges(self.commit, schema.get_table_root(name), pages)?;
            if tree.covers_whole_tree() {
                checks.push(run_query(build_scan(columns), checks)?);
            } else if table.get_rowid_name().is_none() {
                add_index_checks(&tree, name, checks)?;
            } else {
                for range in &tree.ranges {
                    let mut check = run_query(range.build_rowid_query(&table, columns), checks)?;
                    check.statement.parameters.pop();
                    check
                        .statement
                        .parameters
                        .push((range.entry_count + MAX_ADDED_ENTRY_COUNT).into());
                    checks.push(check);
                }
            }
        }
        for index in schema.indexes.iter().filter(|index| index.table_name == name) {
            if all_pages.contains(index.root - 1) {
                let tree = TreeRanges::find_ranges(self.commit, index.root, &all_pages)?;
                add_index_checks(&tree, &index.name, checks)?;
            }
        }
        Ok(())
    }

    /// Call it once.
    pub fn build_token(&mut self) -> Result<Option<ReadToken>> {
        for (name, (mut names, pages)) in std::mem::take(&mut self.write_ranges) {
            self.row_columns.get(name).into_iter().for_each(|other| names.add_names(other));
            **self.read_ranges.entry((name, names)).or_default() |= &*pages;
        }
        let table_names =
            self.read_ranges.keys().map(|key| &key.0).chain(self.scanned_columns.keys());
        let mut checks = Vec::new();
        for name in BTreeSet::from_iter(table_names) {
            if self.add_table_checks(name, &mut checks).is_err() {
                checks.push(self.build_failing_check(name)?);
            }
        }
        let build_view_query = |name: &&str| Statement {
            parameters: vec![(*name).into()],
            ..Statement::new(VIEW_SQL)
        };
        let pragmas = METADATA_QUERIES.into_iter().filter(|_| self.compares_all_metadata);
        for query in self.view_names.iter().map(build_view_query).chain(pragmas.map(Statement::new))
        {
            checks.push(self.run_query(query, 1)?);
        }
        let queries = [std::mem::take(&mut self.queries), checks].concat();
        Ok((!queries.is_empty()).then_some(ReadToken { queries }))
    }
}
