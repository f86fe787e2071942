//! Guards that check the stored foreign key values of the rows that a COMMIT writes.
//!
//! A resolution can keep or supply other values than the COMMIT's, and can overwrite values that the
//! device has never seen. So these guards select their rows by key, and read the values there.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use lazypage_client::{Replica, Statement, Value};
use lazypage_core::{ErrorKind, Result};
use lazypage_sqlite_format::diff::Record;
use lazypage_sqlite_format::quote_identifier;

use super::deltas::RowDeltas;
use super::foreign_keys::{ForeignKey, KeyColumns, build_orphan_guard};
use super::table::{Column, Table};

/// The common table expression with the parameters of a guard. Its columns are those of the joined table.
pub const KEY_LIST_NAME: &str = "lazypage_keys";
const MAX_PARAMETER_COUNT: usize = 4000;

/// The rows of one table that a derived script writes.
pub struct WrittenRows<'a> {
    pub table: &'a Table,
    pub deltas: &'a RowDeltas<'a>,
    /// For each updated row of `deltas`: the columns that the script assigns.
    pub assigned_names: Vec<Vec<&'a str>>,
}

/// Returns the condition that the row `stored` has no parent.
fn format_orphan_condition(key: &ForeignKey) -> String {
    let names = || key.child.columns.iter().map(|name| quote_identifier(name));
    // SQLite applies only the affinity of the parent's column, and `+` removes that of the child's.
    let terms = (names().zip(&key.parent.columns))
        .map(|(child, parent)| format!("parent.{} = +stored.{child}", quote_identifier(parent)));
    format!(
        "{}NOT EXISTS (SELECT 1 FROM {} AS parent WHERE {})",
        String::from_iter(names().map(|name| format!("stored.{name} NOTNULL AND "))),
        quote_identifier(&key.parent.table),
        Vec::from_iter(terms).join(" AND ")
    )
}

/// Returns the condition that the row `stored` differs from [`KEY_LIST_NAME`] in one of `columns`.
fn format_change_condition(columns: &[&Column]) -> String {
    let terms = (columns.iter().map(|column| quote_identifier(&column.name)))
        .map(|name| format!("stored.{name} IS NOT {KEY_LIST_NAME}.{name} COLLATE BINARY"));
    Vec::from_iter(terms).join(" OR ")
}

fn list_values(columns: &[&Column], record: &Record) -> Vec<Value> {
    columns.iter().map(|column| column.get_value(record).unwrap_or(Value::Null)).collect()
}

impl WrittenRows<'_> {
    /// Iterates over the old and the new record of each row in which the script assigns one of `columns`.
    fn iterate_updates(&self, columns: &[&Column]) -> impl Iterator<Item = [&Record; 2]> {
        (self.deltas.updated.iter().zip(&self.assigned_names))
            .filter(|(_, names)| columns.iter().any(|column| names.contains(&&*column.name)))
            .map(|(row, _)| [row.old, row.new])
    }

    /// Returns EXISTS expressions, with their parameters, for a row `stored` that has the key of one of
    /// `records` and meets `condition`. [`KEY_LIST_NAME`] also has that record's `extra_columns`.
    fn build_searches<'a>(
        &self,
        records: impl Iterator<Item = &'a Record>,
        extra_columns: &[&Column],
        condition: &str,
    ) -> Vec<(String, Vec<Value>)> {
        let mut rows_by_key = BTreeMap::<Vec<_>, Vec<_>>::new();
        for record in records {
            let (key, mut row): (_, Vec<_>) = self.table.list_key_terms(record).into_iter().unzip();
            row.extend(list_values(extra_columns, record));
            rows_by_key.entry(key).or_default().push(row);
        }
        let (table, mut searches) = (quote_identifier(&self.table.name), Vec::new());
        for (key, rows) in rows_by_key {
            let names = key.iter().map(|it| it.0).chain(extra_columns.iter().map(|it| &*it.name));
            let names = Vec::from_iter(names.map(quote_identifier));
            let terms = key.iter().map(|(name, collation)| {
                let (name, collation) = (quote_identifier(name), quote_identifier(collation));
                format!("stored.{name} = {KEY_LIST_NAME}.{name} COLLATE {collation} AND ")
            });
            let (terms, row) = (String::from_iter(terms), vec!["?"; names.len()].join(","));
            for rows in rows.chunks(MAX_PARAMETER_COUNT.div_ceil(names.len())) {
                let (names, values) = (names.join(", "), vec![&*row; rows.len()].join("),("));
                let sql = format!(
                    "EXISTS (WITH {KEY_LIST_NAME}({names}) AS (VALUES ({values})) SELECT 1 \
                     FROM {KEY_LIST_NAME} CROSS JOIN {table} AS stored WHERE {terms}({condition}))"
                );
                searches.push((sql, rows.concat()));
            }
        }
        searches
    }

    /// Returns the guards that each written row has its parent, if `key` starts at this table.
    pub fn build_child_guards(
        &self,
        replica: &Replica,
        key: &ForeignKey,
        leading_queries: &mut Vec<Statement>,
    ) -> Result<Vec<Statement>> {
        let Some(columns) = key.child.find_columns(self.table)? else { return Ok(Vec::new()) };
        let format_values = |record: &Record| format!("{:?}", list_values(&columns, record));
        let updates = || self.iterate_updates(&columns);
        let mut old_values = BTreeSet::new();
        let new_records = updates().map(|it| it[1]).chain(self.deltas.inserted.iter().copied());
        let old_records = updates().map(|it| it[0]).chain(self.deltas.deleted.iter().copied());
        let mut records_by_values = BTreeMap::<_, Vec<_>>::new();
        for record in new_records {
            records_by_values.entry(format_values(record)).or_default().push(record);
        }
        let (is_orphan, is_changed) =
            (format_orphan_condition(key), format_change_condition(&columns));
        let mut searches = Vec::new();
        for old in old_records.filter(|record| old_values.insert(format_values(record))) {
            let Entry::Occupied(records) = records_by_values.entry(format_values(old)) else {
                continue;
            };
            match lacks_parent(replica, &key.parent, &list_values(&columns, old)) {
                Ok(false) => {}
                // SQLite lets a row that is already an orphan move to another key.
                Ok(true) => drop(records.remove()),
                // Nor does it read the parent, which remains as long as the old row references it.
                Err(error) if error.kind == ErrorKind::NotResident => {
                    let name = format!("has_old_child_{}", leading_queries.len());
                    let condition = format!("NOT ({is_changed})");
                    for (search, parameters) in
                        self.build_searches([old].into_iter(), &columns, &condition)
                    {
                        let query = Statement::new(format!("SELECT {search} AS has_old_child"));
                        leading_queries.push(Statement {
                            parameters,
                            bind: vec![name.clone()],
                            ..query
                        });
                    }
                    let condition =
                        format!("CASE WHEN NOT :{name} OR {is_changed} THEN {is_orphan} END");
                    searches.extend(self.build_searches(
                        records.remove().into_iter(),
                        &columns,
                        &condition,
                    ));
                }
                Err(error) => return Err(error),
            }
        }
        searches.extend(self.build_searches(
            records_by_values.into_values().flatten(),
            &[],
            &is_orphan,
        ));
        let build_guard = |(sql, values)| build_orphan_guard(&format!("NOT {sql}"), values);
        Ok(searches.into_iter().map(build_guard).collect())
    }

    /// If `key` references columns of this table that another device can change: returns the guards
    /// for a value of that device that the script overwrites. It adds the queries that detect one to
    /// `leading_queries`, which precede the row changes. Only then does a guard read all children.
    pub fn build_parent_guards(
        &self,
        key: &ForeignKey,
        leading_queries: &mut Vec<Statement>,
    ) -> Result<Vec<Statement>> {
        let mut columns = key.parent.find_columns(self.table)?.unwrap_or_default();
        columns.retain(|column| !column.is_in_primary_key);
        if columns.is_empty() {
            return Ok(Vec::new());
        }
        let RowDeltas { deleted, inserted, .. } = self.deltas;
        let format_key = |record: &Record| format!("{:?}", self.table.list_key_terms(record));
        let deleted_keys = BTreeSet::from_iter(deleted.iter().map(|it| format_key(it)));
        let inserted = inserted.iter().filter(|it| !deleted_keys.contains(&format_key(it)));
        let updated = self.iterate_updates(&columns).map(|it| it[0]);
        let records = updated.chain(deleted.iter().chain(inserted).copied());
        let (condition, mut guards) = (format_change_condition(&columns), Vec::new());
        for (search, parameters) in self.build_searches(records, &columns, &condition) {
            let name = format!("has_other_parent_key_{}", leading_queries.len());
            let (child, condition) =
                (quote_identifier(&key.child.table), format_orphan_condition(key));
            let sql = format!(
                "NOT :{name} OR NOT EXISTS (SELECT 1 FROM {child} AS stored WHERE {condition})"
            );
            guards.push(build_orphan_guard(&sql, Vec::new()));
            let query = Statement::new(format!("SELECT {search} AS has_other_parent_key"));
            leading_queries.push(Statement { parameters, bind: vec![name], ..query });
        }
        Ok(guards)
    }
}

/// Returns whether a child with `values` is an orphan in the base.
fn lacks_parent(replica: &Replica, parent: &KeyColumns, values: &[Value]) -> Result<bool> {
    Ok(!values.contains(&Value::Null)
        && replica.query(&parent.format_query("1"), values)?.rows.rows.is_empty())
}
