//! Finds the children of the parent keys that a COMMIT has removed.
//!
//! Another device can have added such a child. If the key is gone at the end of the COMMIT, a guard
//! finds the orphan. If another row has the key by then, no constraint fails, so a query compares the
//! children. `reads/writes.rs` keeps their ranges where the events do not show which keys were removed.

use std::collections::BTreeSet;

use lazypage_client::{Statement, Value};
use lazypage_core::Result;
use lazypage_sqlite_format::diff::{Record, TreeChanges};
use lazypage_sqlite_format::quote_identifier;

use super::deltas::{RowDeltas, UpdatedRow};
use super::foreign_keys::ForeignKey;
use super::table::{Column, Table};
use super::{Commit, read_table};

/// Returns a text that is the same for any two keys that a built-in collation or an affinity makes equal.
fn format_folded_key(values: &[Value]) -> String {
    let fold_value = |value: &Value| match value {
        Value::Integer(integer) => Value::Real(*integer as f64),
        Value::Real(real) => Value::Real(real + 0.0),
        // NOCASE compares no character after a NUL.
        Value::Text(text) => {
            let prefix = text.split('\0').next().unwrap_or_default();
            prefix.trim_end_matches(' ').to_ascii_lowercase().into()
        }
        Value::NonUtf8Text(_) => Value::Null,
        value => value.clone(),
    };
    format!("{:?}", Vec::from_iter(values.iter().map(fold_value)))
}

/// The parent table of one foreign key.
pub struct ParentKey<'a> {
    key: &'a ForeignKey,
    table: &'a Table,
    columns: Vec<&'a Column>,
    collations: Vec<String>,
    child: Table,
}

impl<'a> ParentKey<'a> {
    /// Returns `None` if `key` references another table than `table`.
    pub fn find_in_table(
        commit: &Commit,
        key: &'a ForeignKey,
        table: &'a Table,
    ) -> Result<Option<Self>> {
        let Some(columns) = key.parent.find_columns(table)? else { return Ok(None) };
        let target = commit.load_target(&table.name)?;
        let collations = columns.iter().map(|it| target.get_collation(&it.name).into()).collect();
        let child = read_table(commit.replica, &key.child.table)?;
        Ok(Some(Self { key, table, columns, collations, child }))
    }

    fn list_values(&self, record: &Record) -> Vec<Value> {
        self.columns.iter().map(|it| it.get_value(record).unwrap_or(Value::Null)).collect()
    }

    /// Returns a query of `results` for the children of the key `values`, which are its parameters.
    /// Like SQLite, it compares them with the parent's collation and affinity.
    pub fn format_child_query(&self, results: &str, values: &[Value]) -> String {
        let terms = self.key.child.columns.iter().enumerate().map(|(index, name)| {
            let is_number = matches!(values[index], Value::Integer(_) | Value::Real(_));
            let is_numeric_child = (self.child.columns.iter())
                .any(|it| it.has_numeric_affinity && it.name.eq_ignore_ascii_case(name));
            let (name, operand) = (quote_identifier(name), format!("?{}", index + 1));
            if is_number && self.columns[index].has_numeric_affinity && !is_numeric_child {
                // The child's index cannot serve a numeric comparison, so only its texts get one.
                return format!(
                    "({name} = {operand} OR {name} >= '' AND {name} < x'' AND {name} = CAST({operand} AS NUMERIC))"
                );
            }
            format!("{name} = {operand} COLLATE {}", quote_identifier(&self.collations[index]))
        });
        let (table, condition) =
            (quote_identifier(&self.key.child.table), Vec::from_iter(terms).join(" AND "));
        format!("SELECT {results} FROM {table} WHERE {condition}")
    }

    /// Returns whether the old key of `row` may have been deleted or changed, even if it is restored.
    fn may_have_removed_key(&self, row: &UpdatedRow) -> bool {
        let is_key = |name: &str| self.columns.iter().any(|it| it.name.eq_ignore_ascii_case(name));
        let mut values = self.list_values(row.old).into_iter().zip(self.list_values(row.new));
        self.columns.iter().zip(&mut values).any(|(it, (old, new))| !it.is_same_value(&old, &new))
            || row.events.is_some_and(|events| {
                events.is_deleted
                    || events.may_be_inserted()
                    || events.is_other_row(self.table)
                    || events.count_possible_changes(self.table, is_key) > 1
            })
    }

    /// Returns a query of the children of each key that the COMMIT has removed and stored again.
    pub fn build_child_queries(
        &self,
        changes: &TreeChanges,
        deltas: &RowDeltas,
    ) -> Result<Vec<Statement>> {
        let updated = deltas.updated.iter().filter(|row| self.may_have_removed_key(row));
        let removed = deltas.deleted.iter().copied().chain(updated.map(|row| row.old));
        let mut keys = Vec::from_iter(removed.map(|record| self.list_values(record)));
        if !keys.is_empty() {
            let new_keys = changes.new_records.iter().map(|record| self.list_values(record));
            let new_keys = BTreeSet::from_iter(new_keys.map(|key| format_folded_key(&key)));
            keys.retain(|it| {
                !it.contains(&Value::Null) && new_keys.contains(&format_folded_key(it))
            });
        }
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        // An index of the foreign key has these columns, so the query needs no further page.
        let key_names = self.key.child.columns.iter().map(String::as_str);
        let names = self.child.get_rowid_name().into_iter().chain(key_names);
        let results = Vec::from_iter(names.map(quote_identifier)).join(", ");
        let build_query = |parameters: Vec<Value>| {
            let query = Statement::new(self.format_child_query(&results, &parameters));
            Statement { parameters, ..query }
        };
        Ok(keys.into_iter().map(build_query).collect())
    }
}
