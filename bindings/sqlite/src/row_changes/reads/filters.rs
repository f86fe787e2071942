//! Replaces the ranges of a statement on one table by a comparison of the rows that it may have matched.
//!
//! A row that fails the WHERE clause has no influence on such a statement. Any other row is either as in
//! the base, where a query finds it, or written by the transaction, and then the script compares it.
//!
//! The query may select more rows than the statement. So it omits each term that it cannot repeat, and
//! widens an equality with an inexact parameter. For example, `code = 'a'` with a text that may go on
//! after a NUL becomes `code >= 'a' AND code < 'a' || char(1)`.

use lazypage_client::{Statement, Value};

use super::Reads;
use crate::bound_sql::{BoundSql, Parameter, ROUNDING_ERROR};
use crate::row_changes::schema::Schema;
use crate::row_changes::target::Target;
use crate::words::{
    Names, has_keyword, has_subquery, list_conjuncts, parse_equality, split_before, split_words,
    strip_keyword,
};
use crate::write_statement::{Verb, WriteStatement};

pub struct Filter<'a, 'b> {
    pub table_name: &'a str,
    /// The table with its schema, alias and INDEXED BY.
    pub source: &'b str,
    /// It has no subquery.
    pub condition: &'b str,
}

impl<'a, 'b> Filter<'a, 'b> {
    /// Returns `None` unless `write` is an UPDATE or DELETE that reads only its own rows of `table_name`.
    pub fn from_write(table_name: &'a str, write: &WriteStatement<'b>) -> Option<Self> {
        let is_simple = write.verb != Verb::Insert
            && write.joined_tables.is_empty()
            && write.limit_clause.is_empty()
            && !has_subquery(write.condition);
        let condition = Some(write.condition).filter(|sql| !sql.is_empty()).unwrap_or("1");
        is_simple.then_some(Self { table_name, source: write.target, condition })
    }

    /// Returns `None` unless `sql` reads one ordinary table once. It also does if `sql` can stop at its
    /// first rows, because its ranges are then narrower.
    pub fn parse_query(schema: &'a Schema, sql: &'b str) -> Option<Self> {
        let (columns, rest) = split_before(strip_keyword(sql, "select")?, &["from"]);
        let rest = strip_keyword(rest, "from")?;
        let (selection, _) = split_before(rest, &["group", "having", "window", "order", "limit"]);
        let (source, condition) = split_before(selection, &["where"]);
        let words = split_words(source);
        let (name, _) = words.get(if has_keyword(source, &["."]) { 2 } else { 0 })?;
        let may_stop_early = has_keyword(columns, &["min", "max"])
            || (has_keyword(rest, &["limit"]) && has_keyword(condition, &["<", ">"]));
        let is_simple = !has_subquery(columns)
            && !has_subquery(rest)
            && !has_keyword(rest, &["select", "values"])
            && !has_keyword(source, &["join", ",", "("]);
        let (table_name, condition) =
            (schema.find_table(name)?, strip_keyword(condition, "where")?);
        (is_simple && !may_stop_early).then_some(Self { table_name, source, condition })
    }
}

/// Returns an inclusive lower and an exclusive upper bound of every text that starts with `prefix`. They
/// hold in each encoding and built-in collation. Returns `None` if the text may be a number.
fn find_prefix_bounds(prefix: &[u8]) -> Option<[Value; 2]> {
    let has_successor = |byte: &u8| matches!(byte, b'0'..=b'8' | b'a'..=b'y' | b'A'..=b'Y');
    let low = str::from_utf8(&prefix[..=prefix.iter().rposition(has_successor)?]).ok()?;
    let (start, last) = low.split_at(low.len() - 1);
    let high = format!("{start}{}", char::from(last.as_bytes()[0] + 1));
    let may_be_number = format!("{}0", start.trim()).parse::<f64>().is_ok();
    (!may_be_number).then(|| [low.into(), high.into()])
}

/// Returns a condition that `column = parameter` implies, whatever the exact value of `parameter` is.
fn widen_equality(target: &Target, column: &str, parameter: &Parameter) -> Option<Statement> {
    let range_sql = format!("{column} >= ? AND {column} < ?");
    let (sql, parameters) = match parameter {
        Parameter::TextUntilNul(Value::Text(text)) => (
            // A numeric column converts only the lower bound to a number.
            format!("{range_sql} AND ({column} = ? OR typeof({column}) = 'text')"),
            vec![text.clone().into(), format!("{text}\x01").into(), text.clone().into()],
        ),
        Parameter::Truncated { prefix, is_text: true, .. } => {
            (range_sql, find_prefix_bounds(prefix)?.into())
        }
        Parameter::Rounded(real)
            if (real.is_normal() || *real == 0.0)
                && !target.text_columns.has_name(&split_words(column).pop()?.0) =>
        {
            let bounds =
                [-1.0, 1.0].map(|sign| Value::Real(real + sign * real.abs() * ROUNDING_ERROR));
            (format!("{column} BETWEEN ? AND ?"), bounds.into())
        }
        _ => return None,
    };
    Some(Statement { parameters, ..Statement::new(sql) })
}

impl<'a> Reads<'a> {
    /// Compares the keys and the columns `names` of the rows that `filter`, a part of `text`, may have
    /// matched. Returns whether the base has such a row, or `None` if they cannot be selected.
    pub(super) fn compare_filter(
        &mut self,
        text: &BoundSql,
        filter: &Filter<'a, '_>,
        names: &Names,
    ) -> Option<bool> {
        let commit = self.commit;
        // A cursor may have read these rows before an earlier commit.
        let is_from_earlier_transaction = text.counters.is_none();
        let root_index = commit.schema.get_table_root(filter.table_name) - 1;
        if commit.log.accesses.cached_pages.contains(root_index) && is_from_earlier_transaction {
            return None;
        }
        let (target, source_names) =
            (commit.load_target(filter.table_name).ok()?, Names::from_sql(filter.source));
        // In the query, the alias of a result column in double quotes would be a text.
        let is_known_name = |name: &str| {
            source_names.has_name(name)
                || target.table.all_names.iter().any(|column| column.eq_ignore_ascii_case(name))
        };
        if !filter.condition.split('"').skip(1).step_by(2).all(is_known_name) {
            return None;
        }
        let (mut terms, mut parameters, mut names) = (Vec::new(), Vec::new(), names.clone());
        for term in list_conjuncts(filter.condition) {
            let condition = self.bind_exactly(text, term).or_else(|| {
                names.add_sql(term);
                let (column, operand) = parse_equality(term)?;
                widen_equality(
                    &target,
                    &commit.rename_schemas(column),
                    &text.evaluate_constant(operand),
                )
            });
            if let Some(condition) = condition {
                terms.push(condition.sql);
                parameters.extend(condition.parameters);
            }
        }
        if terms.is_empty() {
            return None;
        }
        let (columns, source) =
            (target.table.format_read_columns(&names), commit.rename_schemas(filter.source));
        let sql = format!("SELECT {columns} FROM {source} WHERE ({})", terms.join(") AND ("));
        let has_row = self.add_result_check(Statement { parameters, ..Statement::new(sql) })?;
        if self.write_pages.contains(root_index) {
            names.add_sql(filter.condition);
            self.row_columns.entry(filter.table_name).or_default().add_names(&names);
        }
        Some(has_row)
    }
}
