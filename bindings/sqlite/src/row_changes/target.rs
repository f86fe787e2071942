//! The constraints of a table, as far as they decide what a statement on it reads.

use std::collections::BTreeSet;
use std::sync::Arc;

use lazypage_client::{Value, params};
use lazypage_core::Result;

use super::table::{ROWID_NAMES, Table};
use super::{Commit, read_table};
use crate::words::{Names, list_equalities, split_before, split_list, split_words, strip_keyword};

const UNIQUE_KEYS_SQL: &str = r#"
    SELECT list.seq, iif(list.partial, '', lower(ifnull(info.name, ''))), info.coll
    FROM pragma_index_list(?) AS list, pragma_index_xinfo(list.name) AS info
    WHERE list."unique" AND info.key ORDER BY list.seq"#;

/// The SQL of the table `?1`, that of its unique indexes, and its columns that may have TEXT affinity.
const DEFINITION_SQL: &str = r#"
    SELECT max(iif(type = 'table', sql, NULL)),
        group_concat(iif(sql LIKE 'CREATE UNIQUE%', sql, NULL), char(10)),
        (SELECT group_concat(format('"%w"', name)) FROM pragma_table_xinfo(?1)
            WHERE type LIKE '%char%' OR type LIKE '%clob%' OR type LIKE '%text%')
    FROM sqlite_schema WHERE tbl_name = ?1 COLLATE NOCASE"#;

pub struct Target {
    pub table: Table,
    /// The columns of each unique index in lowercase, with their collations. One that is an
    /// expression, or of a partial index, has an empty name.
    pub unique_keys: Vec<Vec<(String, String)>>,
    /// The columns that declare a collation, each with that. Both are in lowercase.
    column_collations: Vec<(String, String)>,
    pub text_columns: Names,
    /// Includes the columns whose assignment can change a unique key or the rowid.
    pub key_columns: Names,
    /// Includes `key_columns`, and the columns that a CHECK or a generated column uses.
    pub constrained_columns: Names,
    /// Whether a constraint has ON CONFLICT IGNORE or FAIL.
    pub may_skip_rows: bool,
    /// Whether a constraint has ON CONFLICT REPLACE.
    pub may_replace_rows: bool,
}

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

fn read_target(commit: &Commit, name: &str) -> Result<Target> {
    let table = read_table(commit.replica, name)?;
    let parse_column = |row: &Vec<Value>| match &row[..] {
        [_, Value::Text(name), Value::Text(collation)] => (name.clone(), collation.clone()),
        _ => Default::default(),
    };
    let rows = commit.replica.query_catalog(UNIQUE_KEYS_SQL, params![name])?;
    let unique_keys: Vec<Vec<_>> = (rows.chunk_by(|left, right| left[0] == right[0]))
        .map(|key| key.iter().map(parse_column).collect())
        .collect();
    let definition = commit.replica.query_catalog(DEFINITION_SQL, params![name])?.concat();
    let [table_sql, index_sql, text_columns] = [0, 1, 2].map(|index| match definition.get(index) {
        Some(Value::Text(text)) => text.to_ascii_lowercase(),
        Some(Value::NonUtf8Text(bytes)) => String::from_utf8_lossy(bytes).to_ascii_lowercase(),
        _ => String::new(),
    });
    let mut key_columns = Names::from_sql(&index_sql);
    ROWID_NAMES
        .into_iter()
        .chain(table.get_rowid_name())
        .for_each(|name| key_columns.add_name(name));
    unique_keys.iter().flatten().for_each(|(name, _)| key_columns.add_name(name));
    // A definition names a column a second time only in a constraint or an expression.
    let (words, mut seen_words) = (split_words(&table_sql), BTreeSet::new());
    let mut constrained_columns = key_columns.clone();
    for (word, _) in words.iter().filter(|(word, _)| !seen_words.insert(word)) {
        constrained_columns.add_name(word);
    }
    if table.has_generated_column() {
        key_columns.add_names(&constrained_columns);
    }
    let has_action = |action: &str| {
        words.array_windows().any(|[first, second]| first.0 == "conflict" && second.0 == action)
    };
    Ok(Target {
        table,
        unique_keys,
        column_collations: list_column_collations(&table_sql),
        text_columns: Names::from_sql(&text_columns),
        key_columns,
        constrained_columns,
        may_skip_rows: has_action("ignore") || has_action("fail"),
        may_replace_rows: has_action("replace"),
    })
}

impl Commit<'_> {
    pub(super) fn load_target(&self, name: &str) -> Result<Arc<Target>> {
        let mut targets = self.schema.targets.lock();
        if !targets.contains_key(name) {
            targets.insert(name.to_owned(), Arc::new(read_target(self, name)?));
        }
        Ok(targets[name].clone())
    }
}

impl Target {
    /// Returns the collation that `column` declares.
    pub fn get_collation(&self, column: &str) -> &str {
        let entry = self.column_collations.iter().rfind(|it| it.0.eq_ignore_ascii_case(column));
        entry.map_or("binary", |(_, collation)| collation)
    }

    /// Returns whether `condition` has an equality for each column of a unique key.
    pub fn selects_one_row(&self, condition: &str) -> bool {
        let equalities = list_equalities(condition);
        let is_compared =
            |name: &str| equalities.iter().any(|term| term.0.eq_ignore_ascii_case(name));
        // With the column's own collation, an equality can match rows that differ in the key's.
        let has_key_collation = |(name, key_collation): &(String, String)| {
            let mut collations = self.column_collations.iter().filter(|entry| entry.0 == *name);
            collations.all(|(_, own)| own == "binary" || own.eq_ignore_ascii_case(key_collation))
        };
        let is_selected = |key: &Vec<(String, String)>| {
            key.iter().all(|column| is_compared(&column.0) && has_key_collation(column))
        };
        equalities.iter().any(|(name, _)| self.table.is_rowid(name))
            || self.unique_keys.iter().any(is_selected)
    }
}
