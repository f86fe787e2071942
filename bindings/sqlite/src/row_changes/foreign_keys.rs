//! Guards that keep a retry from leaving a row without its parent.
//!
//! The derived script runs with foreign keys off, since its rows include their actions. So it ends
//! with one check for each key value that a child has gained or a parent has lost, and one for the
//! foreign keys that are added later. `orphans.rs` checks the rows that it writes, and `children.rs`
//! the keys that it has given to another row.

use std::collections::BTreeMap;
use std::sync::Arc;

use lazypage_client::{Replica, Statement, Value};
use lazypage_core::{Result, bail, error};
use lazypage_sqlite_format::diff::{Record, TreeChanges};
use lazypage_sqlite_format::quote_identifier;
use serde_json::json;

use super::children::ParentKey;
use super::table::{Column, Table};

/// One row for each column of each foreign key. Without a named column, the parent's primary key applies.
const FOREIGN_KEYS_SQL: &str = r#"
    SELECT child.name, list.id, list."table", list."from", coalesce(list."to",
        (SELECT name FROM pragma_table_info(list."table") WHERE pk = list.seq + 1), '')
    FROM sqlite_schema AS child, pragma_foreign_key_list(child.name) AS list
    WHERE child.type = 'table' ORDER BY child.name, list.id, list.seq"#;

/// Finds no row if a foreign key of one of the tables `?1` is violated, unless `?2` lists it. The order
/// of the join keeps SQLite from checking any other table. The definition of a child contains its own
/// name and those of its parents, unless a name has a quote, which it may double.
const NEW_KEY_GUARD_SQL: &str = r#"SELECT 1 WHERE NOT EXISTS (
    SELECT 1 FROM json_each(?1) AS changed CROSS JOIN sqlite_schema AS child
        CROSS JOIN pragma_foreign_key_list(child.name) AS list
        CROSS JOIN pragma_foreign_key_check(child.name) AS violation
    WHERE child.type = 'table' AND violation.fkid = list.id
        AND (instr(lower(child.sql), lower(changed.value)) OR changed.value GLOB '*["''`]*')
        AND changed.value COLLATE NOCASE IN (child.name, list."table")
        AND (child.name, list."table", list."from")
            NOT IN (SELECT value ->> 0, value ->> 1, value ->> 2 FROM json_each(?2)))"#;

/// One side of a foreign key.
pub struct KeyColumns {
    pub table: String,
    pub columns: Vec<String>,
}

pub struct ForeignKey {
    pub child: KeyColumns,
    pub parent: KeyColumns,
}

pub fn read_foreign_keys(replica: &Replica) -> Result<Arc<Vec<ForeignKey>>> {
    replica.parse_catalog(FOREIGN_KEYS_SQL, &[], parse_foreign_keys)
}

fn parse_foreign_keys(rows: Vec<Vec<Value>>) -> Result<Vec<ForeignKey>> {
    let parse_key = |rows: &[Vec<Value>]| {
        let list_texts = |index: usize| {
            let get_text = |row: &Vec<Value>| match &row[index] {
                Value::Text(text) => Ok(text.clone()),
                value => bail!(Corrupt, "a foreign key has the name {value}"),
            };
            rows.iter().map(get_text).collect::<Result<Vec<_>>>()
        };
        Ok(ForeignKey {
            child: KeyColumns { table: list_texts(0)?.remove(0), columns: list_texts(3)? },
            parent: KeyColumns { table: list_texts(2)?.remove(0), columns: list_texts(4)? },
        })
    };
    rows.chunk_by(|a, b| a[..2] == b[..2]).map(parse_key).collect()
}

/// Returns the guard for the foreign keys of `table_names` that are not among `known_keys`.
pub fn build_new_key_guard<'a>(
    table_names: impl Iterator<Item = &'a str>,
    known_keys: &[ForeignKey],
) -> Statement {
    let table_names: Vec<_> = table_names.collect();
    let is_changed =
        |side: &KeyColumns| table_names.iter().any(|it| it.eq_ignore_ascii_case(&side.table));
    let known_columns: Vec<_> = (known_keys.iter())
        .filter(|key| is_changed(&key.child) || is_changed(&key.parent))
        .flat_map(|key| {
            key.child.columns.iter().map(|it| [&key.child.table, &key.parent.table, it])
        })
        .collect();
    Statement {
        parameters: [json!(table_names), json!(known_columns)]
            .map(|it| it.to_string().into())
            .into(),
        bind: vec!["satisfies_new_foreign_keys".into()],
        ..Statement::new(NEW_KEY_GUARD_SQL)
    }
}

/// Returns a statement that is a `Conflict` unless `condition` holds.
pub fn build_orphan_guard(condition: &str, parameters: Vec<Value>) -> Statement {
    let query = Statement::new(format!("SELECT 1 WHERE {condition}"));
    Statement { parameters, bind: vec!["has_no_orphan".into()], ..query }
}

impl KeyColumns {
    /// Returns a query of `results` for the rows whose key equals the parameters.
    pub fn format_query(&self, results: &str) -> String {
        let terms =
            (1..).zip(&self.columns).map(|(n, name)| format!("{} = ?{n}", quote_identifier(name)));
        let condition = terms.collect::<Vec<_>>().join(" AND ");
        format!("SELECT {results} FROM {} WHERE {condition}", quote_identifier(&self.table))
    }

    /// Returns these columns, or `None` if they belong to another table than `table`.
    pub fn find_columns<'a>(&self, table: &'a Table) -> Result<Option<Vec<&'a Column>>> {
        let find_column = |name: &String| {
            let column = table.columns.iter().find(|it| it.name.eq_ignore_ascii_case(name));
            column.ok_or_else(|| error!(SqlError, "the foreign key column {name:?} is generated"))
        };
        let is_same_table = table.name.eq_ignore_ascii_case(&self.table);
        is_same_table.then(|| self.columns.iter().map(find_column).collect()).transpose()
    }

    /// Returns the values of these columns that occur more often in `records` than in `others`.
    fn list_surplus_values(
        &self,
        table: &Table,
        records: &[Record],
        others: &[Record],
    ) -> Result<Vec<Vec<Value>>> {
        let Some(columns) = self.find_columns(table)? else { return Ok(Vec::new()) };
        let mut counts = BTreeMap::new();
        for (records, increment) in [(records, 1), (others, -1)] {
            for record in records {
                let values = columns.iter().map(|it| it.get_value(record).unwrap_or(Value::Null));
                let values: Vec<_> = values.collect();
                counts.entry(format!("{values:?}")).or_insert((values, 0)).1 += increment;
            }
        }
        let is_surplus =
            |(values, count): &(Vec<_>, i64)| *count > 0 && !values.contains(&Value::Null);
        Ok(counts.into_values().filter(is_surplus).map(|(values, _)| values).collect())
    }
}

impl ForeignKey {
    /// Returns the table and column that `column` of `table` references through this key.
    pub fn find_parent(&self, table: &str, column: &str) -> Option<(String, String)> {
        let is_child = self.child.table.eq_ignore_ascii_case(table);
        let mut columns = self.child.columns.iter();
        let index = columns.position(|name| is_child && name.eq_ignore_ascii_case(column))?;
        Some((self.parent.table.clone(), self.parent.columns[index].clone()))
    }

    /// Returns whether the key connects the tables `left` and `right`, in either direction.
    pub fn connects_tables(&self, left: &str, right: &str) -> bool {
        [(left, right), (right, left)].iter().any(|(child, parent)| {
            self.child.table.eq_ignore_ascii_case(child)
                && self.parent.table.eq_ignore_ascii_case(parent)
        })
    }

    /// Returns whether a parent among `tables` has lost a key, and a child has lost one too.
    pub fn may_have_cascaded(&self, tables: &[(Table, TreeChanges)]) -> bool {
        let has_lost_key = |side: &KeyColumns| {
            tables.iter().any(|(table, TreeChanges { old_records, new_records })| {
                !side
                    .list_surplus_values(table, old_records, new_records)
                    .is_ok_and(|it| it.is_empty())
            })
        };
        has_lost_key(&self.parent) && has_lost_key(&self.child)
    }

    /// Returns the guards for the changes of `table`. Each is a `Conflict` if it returns no row.
    /// `parent_key` is present if `table` is the parent.
    pub fn build_guards(
        &self,
        table: &Table,
        changes: &TreeChanges,
        parent_key: Option<&ParentKey>,
    ) -> Result<Vec<Statement>> {
        let TreeChanges { old_records, new_records } = changes;
        let build_guard = |child_query: String, values| {
            let parent_query = self.parent.format_query("1");
            let condition = format!("EXISTS ({parent_query}) OR NOT EXISTS ({child_query})");
            build_orphan_guard(&condition, values)
        };
        let mut guards = Vec::new();
        for values in self.child.list_surplus_values(table, new_records, old_records)? {
            guards.push(build_guard(self.child.format_query("1"), values));
        }
        if let Some(parent_key) = parent_key {
            for values in self.parent.list_surplus_values(table, old_records, new_records)? {
                guards.push(build_guard(parent_key.format_child_query("1", &values), values));
            }
        }
        Ok(guards)
    }
}
