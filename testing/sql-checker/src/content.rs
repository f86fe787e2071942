//! The rows of a database, and the difference between two databases.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_client::{Result, Value};

pub type Row = Vec<Value>;
/// A table, and the rowid or name of a row in it.
pub type RowKey = (&'static str, RowId);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowId {
    Rowid(i64),
    Name(String),
}

/// The table `part` may be renamed to this and back.
pub const RENAMED_PART_TABLE: &str = "renamed_part";

/// The rows of every table, without generated columns, which follow from the others.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Content {
    pub rows: BTreeMap<RowKey, Row>,
    /// The current name of `part`.
    pub part_table: String,
    /// The names of the values in each table's rows.
    pub columns: BTreeMap<&'static str, Vec<String>>,
}

/// The old and the new values of a row.
pub type Change = (Option<Row>, Option<Row>);
pub type Changes = BTreeMap<RowKey, Change>;

/// Returns a query for each table. None uses an index, so pinning them leaves indexes remote.
pub fn list_table_queries(part_table: &str) -> [(&'static str, String); 8] {
    [
        ("customer", "rowid, * FROM customer NOT INDEXED".into()),
        ("job", "rowid, tag, customer_id, status, hours FROM job NOT INDEXED".into()),
        ("note", "rowid, * FROM note NOT INDEXED".into()),
        ("bonus", "rowid, * FROM bonus".into()),
        ("counter", "name, * FROM counter NOT INDEXED".into()),
        ("audit", "rowid, * FROM audit".into()),
        ("memo", "rowid, * FROM memo".into()),
        ("part", format!("rowid, * FROM {part_table}")),
    ]
    .map(|(table, sql)| (table, format!("SELECT {sql}")))
}

impl Content {
    /// `run_query` returns the column names and the rows.
    pub fn read(
        mut run_query: impl FnMut(&str) -> Result<(Vec<String>, Vec<Row>)>,
    ) -> Result<Self> {
        let sql = "SELECT name FROM sqlite_schema WHERE type = 'table' AND name LIKE '%part'";
        let Value::Text(part_table) = run_query(sql)?.1.remove(0).remove(0) else { unreachable!() };
        let mut content = Self { part_table, ..Self::default() };
        for (table, sql) in list_table_queries(&content.part_table) {
            let (columns, rows) = run_query(&sql)?;
            content.columns.insert(table, columns[1..].to_vec());
            for mut row in rows {
                let id = match row.remove(0) {
                    Value::Integer(rowid) => RowId::Rowid(rowid),
                    Value::Text(name) => RowId::Name(name),
                    key => panic!("{table} has the key {key:?}"),
                };
                assert!(content.rows.insert((table, id), row).is_none(), "{table} repeats a key");
            }
        }
        Ok(content)
    }

    /// Applies the values that `changes` alter, and keeps the other values of their rows.
    pub fn apply_changes(&mut self, changes: &Changes) {
        for (key, change) in changes {
            match (change, self.rows.get_mut(key)) {
                ((Some(old), Some(new)), Some(row)) => {
                    row.resize(row.len().max(new.len()), Value::Null);
                    for index in list_changed_columns(old, new) {
                        row[index] = new.get(index).cloned().unwrap_or(Value::Null);
                    }
                }
                ((_, Some(new)), _) => _ = self.rows.insert(key.clone(), new.clone()),
                ((_, None), _) => _ = self.rows.remove(key),
            }
        }
    }

    /// Returns the tag of each row that `changes` alter, or whose rowid they store in a foreign key.
    pub fn list_named_rows(&self, changes: &Changes) -> Vec<(RowKey, Value)> {
        const FOREIGN_KEY_INDEX: usize = 1;
        let find_parent = |(key, (old, new)): (&RowKey, &Change)| {
            let (_, table) =
                [("job", "customer"), ("note", "job")].into_iter().find(|it| it.0 == key.0)?;
            let value @ Value::Integer(rowid) = &new.as_ref()?[FOREIGN_KEY_INDEX] else {
                return None;
            };
            let is_new = old.as_ref().is_none_or(|old| old[FOREIGN_KEY_INDEX] != *value);
            is_new.then_some((table, RowId::Rowid(*rowid)))
        };
        let keys = changes.keys().cloned().chain(changes.iter().filter_map(find_parent));
        keys.filter_map(|key| Some((key.clone(), self.rows.get(&key)?[0].clone()))).collect()
    }

    pub fn list_rowids(&self, table: &str) -> Vec<i64> {
        let get_rowid = |(name, id): &RowKey| match id {
            RowId::Rowid(rowid) if *name == table => Some(*rowid),
            _ => None,
        };
        self.rows.keys().filter_map(get_rowid).collect()
    }

    /// Returns the rows that differ in `later`. An added column that holds NULL is no difference.
    pub fn list_changes(&self, later: &Self) -> Changes {
        let get_row = |content: &Self, key: &RowKey| {
            let mut row = content.rows.get(key)?.clone();
            while key.0 == "part" && row.len() > 3 && row.last() == Some(&Value::Null) {
                row.pop();
            }
            Some(row)
        };
        let keys: BTreeSet<_> = self.rows.keys().chain(later.rows.keys()).collect();
        (keys.into_iter())
            .filter(|key| self.rows.get(key) != later.rows.get(key))
            .map(|key| (key.clone(), (get_row(self, key), get_row(later, key))))
            .filter(|(_, (old, new))| old != new)
            .collect()
    }
}

/// Returns the indexes at which two versions of a row differ.
pub fn list_changed_columns(old: &Row, new: &Row) -> Vec<usize> {
    (0..old.len().max(new.len())).filter(|index| old.get(*index) != new.get(*index)).collect()
}

/// Reduces an update to the columns that it changed: another device may have changed the others.
pub fn mask_unchanged_columns((old, new): &Change) -> Change {
    let (Some(old), Some(new)) = (old, new) else { return (old.clone(), new.clone()) };
    let mask = |row: &Row, other: &Row| {
        let mask_value = |(index, value): (usize, &Value)| match other.get(index) == Some(value) {
            true => Value::Text("(unchanged)".into()),
            false => value.clone(),
        };
        Some(row.iter().enumerate().map(mask_value).collect())
    };
    (mask(old, new), mask(new, old))
}
