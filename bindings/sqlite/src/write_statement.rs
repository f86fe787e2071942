//! Reads from the SQL of an INSERT, UPDATE or DELETE what it does to each of its rows.

use std::collections::BTreeSet;

use crate::words::split_words;

/// Names are in lowercase.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteStatement {
    pub table: String,
    pub assigned_columns: BTreeSet<String>,
    pub is_replace: bool,
    is_insert: bool,
    /// Empty if an INSERT has no column list.
    inserted_columns: Vec<String>,
    /// The positions at which a row of an INSERT may have NULL, or a rowid that SQLite chose.
    null_positions: BTreeSet<usize>,
    has_default_values: bool,
}

impl WriteStatement {
    /// Returns whether the INSERT gives every row a value for `column`, which has `index` in its table.
    pub fn supplies_column(&self, index: usize, column: &str) -> bool {
        let position = match &self.inserted_columns[..] {
            [] => Some(index).filter(|_| !self.has_default_values),
            names => names.iter().position(|name| name.eq_ignore_ascii_case(column)),
        };
        self.is_insert && position.is_some_and(|position| !self.null_positions.contains(&position))
    }

    /// Parses `words`, which follow the table of an INSERT.
    fn parse_inserted_values(&mut self, words: &[(String, bool)]) {
        // `value_depth` is the depth of the commas between the values of a row.
        let (mut depth, mut value_depth, mut position) = (0, None, 0);
        let mut is_in_header = true;
        self.is_insert = true;
        for (text, is_quoted) in words {
            match if *is_quoted { "" } else { &**text } {
                "(" => depth += 1,
                ")" => depth -= 1,
                "," if value_depth == Some(depth) => position += 1,
                "," if value_depth > Some(depth) => position = 0,
                "," => {}
                "null" | "nullif" | "last_insert_rowid" if value_depth.is_some() => {
                    _ = self.null_positions.insert(position)
                }
                _ if depth > 0 => self.inserted_columns.extend(is_in_header.then(|| text.clone())),
                "values" => (is_in_header, value_depth, position) = (false, Some(1), 0),
                "select" => (is_in_header, value_depth, position) = (false, Some(0), 0),
                "default" => (is_in_header, self.has_default_values) = (false, true),
                "with" | "from" | "where" | "on" | "returning" => {
                    (is_in_header, value_depth) = (false, None)
                }
                _ => {}
            }
        }
    }

    pub fn parse(sql: &str) -> Self {
        let mut statement = Self::default();
        let words = split_words(&sql.to_ascii_lowercase());
        let get_keyword = |index: usize| words.get(index).filter(|it| !it.1).map_or("", |it| &it.0);
        let (mut depth, mut is_in_set, mut is_before_value) = (0, false, false);
        for (index, (text, _)) in words.iter().enumerate() {
            let previous = get_keyword(index.wrapping_sub(1));
            match get_keyword(index) {
                "(" => depth += 1,
                ")" => depth -= 1,
                "," => is_before_value |= is_in_set && depth == 0,
                "=" => is_before_value = false,
                _ if is_before_value => _ = statement.assigned_columns.insert(text.clone()),
                _ if depth > 0 => {}
                "set" => (is_in_set, is_before_value) = (true, true),
                "from" if previous == "distinct" => {}
                "from" | "where" | "returning" | "on" | "order" if previous != "delete" => {
                    is_in_set = false
                }
                keyword @ ("into" | "update" | "from") if statement.table.is_empty() => {
                    statement.is_replace = keyword == "into" && previous == "replace";
                    let index = index + if get_keyword(index + 1) == "or" { 3 } else { 1 };
                    let index = index + if get_keyword(index + 1) == "." { 2 } else { 0 };
                    statement.table = words.get(index).map(|it| it.0.clone()).unwrap_or_default();
                    if keyword == "into" {
                        statement.parse_inserted_values(words.get(index + 1..).unwrap_or_default());
                    }
                }
                _ => {}
            }
        }
        statement
    }
}
