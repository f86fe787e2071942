//! Adapts the reads of a COMMIT to a renumbering.

use lazypage_client::{ReadOptions, Rows, Script, Statement, Value};
use lazypage_core::Result;
use lazypage_core::script::{RowChange, RowChangeKind, TokenQuery};
use lazypage_sqlite_format::quote_identifier;

use super::{Renumbering, format_cell, is_application_query};
use crate::bound_sql::{BoundSql, Parameter, normalize_sql};
use crate::words::{
    has_keyword, has_subquery, list_equalities, split_before, split_words, strip_keyword,
};

/// Returns the table and the WHERE clause of `sql`, if it is a query of that table alone.
fn split_simple_query(sql: &str) -> Option<(String, &str)> {
    let (columns, rest) = split_before(strip_keyword(sql, "select")?, &["from"]);
    let rest = strip_keyword(rest, "from")?;
    let (table, condition) =
        split_before(split_before(rest, &["group", "order", "limit"]).0, &["where"]);
    let is_simple =
        !has_subquery(columns) && !has_subquery(rest) && !has_keyword(table, &["join", ",", "("]);
    let name =
        split_words(table).into_iter().nth(if has_keyword(table, &["."]) { 2 } else { 0 })?;
    Some((name.0, strip_keyword(condition, "where")?)).filter(|_| is_simple)
}

impl Renumbering<'_> {
    /// Returns whether `query` selects only a renumbered row or its children, which no other device has.
    fn reads_own_rows(&mut self, query: &Statement) -> Result<bool> {
        let parameters = query.parameters.iter().cloned().map(Parameter::Exact).collect();
        let text = BoundSql { sql: normalize_sql(&query.sql).into(), parameters, counters: None };
        let Some((table, condition)) = split_simple_query(&text.sql) else { return Ok(false) };
        for (column, operand) in list_equalities(condition) {
            if let Parameter::Exact(mut value) = text.evaluate_constant(operand)
                && self.renumber_value(&table, &column, &mut value)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Removes the application's queries that would now read another device's row. Force removes all.
    pub(super) fn remove_own_reads(&mut self, script: &mut Script) -> Result<()> {
        for query in script.based_on.take().into_iter().flat_map(|token| token.queries) {
            if !self.is_forced && !self.reads_own_rows(&query.statement)? {
                script.based_on.get_or_insert_default().queries.push(query);
            }
        }
        for query in
            script.statements.iter_mut().filter(|statement| is_application_query(statement))
        {
            if self.is_forced || self.reads_own_rows(query)? {
                *query = Statement::new("SELECT 1");
            }
        }
        Ok(())
    }

    /// `statement` is about to lose its expectation, which also covers the columns that `change` does
    /// not assign: of a deleted row, and of one whose rowid can be reused. If another device has changed
    /// one of those, returns a query that expects the old values, so that a conflict lists them.
    pub(super) fn build_row_check(
        &self,
        statement: &Statement,
        change: &RowChange,
    ) -> Result<Option<TokenQuery>> {
        let mut expectations = statement.expect.iter().flat_map(|it| &it.tables);
        let expectation = expectations.find(|it| it.table == change.table);
        let is_delete = change.kind == RowChangeKind::Delete;
        let Some(expectation) = expectation.filter(|it| is_delete || it.row_digest.is_some())
        else {
            return Ok(None);
        };
        let Some(table) = self.tables.get(&change.table.to_ascii_lowercase()) else {
            return Ok(None);
        };
        let (terms, parameters): (Vec<_>, _) = change
            .key
            .iter()
            .map(|(name, it)| (quote_identifier(name) + " IS ?", it.clone()))
            .unzip();
        let (columns, _) = table.format_selection(|it| {
            !self.written_cells.contains(&format_cell(change, it))
                && table.columns.iter().any(|column| column.name == it)
        });
        let sql = format!(
            "SELECT {columns} FROM {} WHERE {}",
            quote_identifier(&table.name),
            terms.join(" AND ")
        );
        let script = Script {
            statements: vec![Statement { parameters, ..Statement::new(sql) }],
            ..Script::default()
        };
        let mut result = self.replica.query_script(&script, ReadOptions::default())?;
        let mut seen = result.rows.clone();
        // A sample starts with the kind of the change and the rowid.
        let image =
            expectation.sample.as_ref().and_then(|it| Some((&it.columns, it.rows.first()?)));
        for (name, value) in seen.columns.iter().zip(seen.rows.iter_mut().flatten()) {
            let mut cells =
                image.into_iter().flat_map(|(names, row)| names.iter().zip(row).skip(2));
            match cells.find(|cell| cell.0 == name) {
                Some((_, old)) if old.to_abbreviated() != value.to_abbreviated() => {
                    value.clone_from(old)
                }
                None if is_delete && table.rowid_name != Some(name) => *value = Value::Null,
                _ => {}
            }
        }
        let mut query =
            result.read_token.queries.pop().filter(|_| image.is_none() || seen != result.rows);
        let expectations = query.iter_mut().flat_map(|it| &mut it.statement.expect);
        if let Some(expected) = expectations.flat_map(|it| &mut it.result).next() {
            let sample = Rows { columns: seen.columns, rows: seen.rows, ..Rows::default() };
            (expected.digest, expected.sample) = (!expected.digest, image.map(|_| sample.into()));
        }
        Ok(query)
    }
}
