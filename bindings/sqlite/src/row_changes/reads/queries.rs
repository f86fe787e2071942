//! Replaces the ranges of a query by a comparison of its result.
//!
//! That is exact if the replica's SQLite can repeat the query: with the same parameters and functions,
//! through the same b-trees, none of which the transaction had written.

use lazypage_client::{Statement, Value};
use lazypage_core::PageSet;

use super::filters::Filter;
use super::{MAX_QUERY_COUNT, Reads, get_result_mut, reads_metadata};
use crate::bound_sql::{BoundSql, Parameter};
use crate::words::{Names, has_keyword, split_words};

const MAX_TOTAL_SQL_BYTES: usize = 1 << 20;
/// The built-in functions whose results can depend on the time or on the connection.
const VOLATILE_FUNCTIONS: [&str; 12] = [
    "changes",
    "date",
    "datetime",
    "julianday",
    "last_insert_rowid",
    "random",
    "randomblob",
    "strftime",
    "time",
    "timediff",
    "total_changes",
    "unixepoch",
];
const TIME_KEYWORDS: [&str; 3] = ["current_date", "current_time", "current_timestamp"];

impl Reads<'_> {
    /// Adds the reads of the query `text`, which has accessed `read_pages`.
    pub(super) fn add_query(&mut self, text: &BoundSql, read_pages: &PageSet) {
        let schema = self.commit.schema;
        let (names, table_names) = schema.resolve_names(&text.sql);
        let reads_volume = !table_names.is_empty()
            || reads_metadata(&names)
            || schema.iterate_internal_tables(&names).next().is_some();
        if !reads_volume || self.compare_result(text, &text.sql, read_pages, None).is_some() {
            return;
        }
        let filter = Filter::parse_query(schema, &text.sql);
        if filter.and_then(|filter| self.compare_filter(text, &filter, &names)).is_none() {
            self.add_read_ranges(&names, read_pages);
        }
    }

    fn is_deterministic(&self, sql: &str) -> bool {
        let is_volatile_call = |[(name, _), (next, _)]: &[(String, bool); 2]| {
            next == "(" && VOLATILE_FUNCTIONS.iter().any(|other| other.eq_ignore_ascii_case(name))
        };
        !split_words(sql).array_windows().any(is_volatile_call)
            && !has_keyword(sql, &TIME_KEYWORDS)
            && self.commit.overrides.find_call(sql).is_ok_and(|name| name.is_none())
    }

    /// Returns `sql`, which consists of parts of `text`, if it means the same in the replica's SQLite.
    pub(super) fn bind_exactly(&self, text: &BoundSql, sql: &str) -> Option<Statement> {
        let statement =
            text.bind_parameters(&self.commit.rename_schemas(sql), Parameter::get_exact_value)?;
        self.is_deterministic(&statement.sql).then_some(statement)
    }

    /// Returns the indexes of the root pages that the replica's SQLite opens for `query`.
    fn find_plan_roots(&mut self, query: &Statement) -> Option<PageSet> {
        let get_root_index = |instruction: &Vec<Value>| match &instruction[..] {
            [_, Value::Text(opcode), _, Value::Integer(root @ 2..), ..]
                if opcode == "OpenRead" || opcode == "ReopenIdx" =>
            {
                Some((root - 1) as u32)
            }
            _ => None,
        };
        let replica = self.commit.create_local_replica();
        let explain_query = || {
            let program =
                replica.query(&format!("EXPLAIN {}", query.sql), &query.parameters).ok()?;
            Some(program.rows.rows.iter().filter_map(get_root_index).collect())
        };
        self.known_plans.entry(query.sql.clone()).or_insert_with(explain_query).clone()
    }

    /// Compares the result of `sql`, which stands for the accesses `read_pages` of `text`, and for those
    /// of its write cursor on `target_name`. Returns whether it has a row, or `None` if it is not exact.
    pub(super) fn compare_result(
        &mut self,
        text: &BoundSql,
        sql: &str,
        read_pages: &PageSet,
        target_name: Option<&str>,
    ) -> Option<bool> {
        let (schema, query) = (self.commit.schema, self.bind_exactly(text, sql)?);
        let (mut names, table_names) = schema.resolve_names(sql);
        // Another order of a join can select other rows.
        if !schema.iterate_views(&names).all(|(_, sql)| self.is_deterministic(sql))
            || (table_names.len() > 1 && names.has_name("limit") && !names.has_name("order"))
            || self.may_name_two_tables_alike(sql)
        {
            return None;
        }
        // Another index can select other rows too, and a name can mean a temporary table.
        let plan_roots = self.find_plan_roots(&query)?;
        let list_trees = |pages| {
            let trees = schema.iterate_accessed_trees(pages);
            Vec::from_iter(trees.filter(|(name, _)| {
                names.has_name(name)
                    && schema.find_table(name).is_some()
                    && Some(*name) != target_name
            }))
        };
        if list_trees(&plan_roots) != list_trees(read_pages) {
            return None;
        }
        let internal_names = Vec::from_iter(schema.iterate_internal_tables(&names));
        names = Names::default();
        internal_names.into_iter().for_each(|name| names.add_name(name));
        let is_read = |(name, root_index)| names.has_name(name) || plan_roots.contains(root_index);
        if schema.iterate_accessed_trees(&self.write_pages).any(is_read) {
            return None;
        }
        self.add_result_check(query)
    }

    /// Returns whether `sql` names a table with the volume's name and also in another way, which may
    /// mean a table of another database.
    fn may_name_two_tables_alike(&self, sql: &str) -> bool {
        let words = split_words(&sql.to_ascii_lowercase());
        let get_word = |index: usize| words.get(index).map_or("", |word| &word.0);
        let (mut qualified_names, mut other_names) = (Vec::new(), Names::default());
        for (index, (name, _)) in
            words.iter().enumerate().filter(|(index, _)| get_word(index + 1) != ".")
        {
            match [2, 1].map(|distance| get_word(index.wrapping_sub(distance))) {
                [schema, "."] if schema.eq_ignore_ascii_case(&self.commit.schema_name) => {
                    qualified_names.push(name)
                }
                [_, "."] => {}
                _ => other_names.add_name(name),
            }
        }
        qualified_names.into_iter().any(|name| other_names.has_name(name))
    }

    /// Compares the result of `query` in the base. Returns whether it has a row, or `None` if it cannot run.
    pub(super) fn add_result_check(&mut self, query: Statement) -> Option<bool> {
        let identity = format!("{:?}", (&query.sql, &query.parameters));
        if let Some(result) = self.known_results.get(&identity) {
            return *result;
        }
        self.sql_byte_count += identity.len();
        if self.sql_byte_count > MAX_TOTAL_SQL_BYTES || self.known_results.len() >= MAX_QUERY_COUNT
        {
            return None;
        }
        let mut check = self.run_query(query, self.known_results.len() + 1).ok();
        let has_row = check.as_mut().map(|check| {
            let sample = get_result_mut(check).and_then(|result| result.sample.as_ref());
            sample.is_none_or(|sample| sample.is_truncated || !sample.rows.is_empty())
        });
        self.queries.extend(check);
        self.known_results.insert(identity, has_row);
        has_row
    }
}
