//! Finds the table and column that each parameter of a derived statement stands for.

use super::orphans::KEY_LIST_NAME;
use crate::words::split_words;

/// One use of a parameter.
pub struct Slot {
    pub table: String,
    pub column: String,
    pub parameter_index: usize,
    /// Whether the statement stores the value. Otherwise it searches for it.
    pub is_stored: bool,
}

/// Parses a statement of `orphans.rs`. Returns `None` if `words` are those of another statement.
fn list_key_list_slots(words: &[(String, bool)]) -> Option<Vec<Slot>> {
    let find_keyword = |keyword| words.iter().position(|it| !it.1 && it.0 == keyword);
    let header = words.get(find_keyword(KEY_LIST_NAME)?..find_keyword("VALUES")?)?;
    let (table, _) = words.get(find_keyword("JOIN")? + 1)?;
    let parameter_count = words.iter().filter(|it| !it.1 && it.0 == "?").count();
    let columns = header.iter().filter(|it| it.1).cycle().take(parameter_count);
    Some(Vec::from_iter(columns.enumerate().map(|(parameter_index, (column, _))| Slot {
        table: table.clone(),
        column: column.clone(),
        parameter_index,
        is_stored: false,
    })))
}

/// Parses the statements of `table.rs`, `foreign_keys.rs` and `children.rs`, and those that a
/// resolution puts in their place.
/// A parameter is either compared with or assigned to a column, or is in VALUES.
pub fn list_slots(sql: &str) -> Vec<Slot> {
    let words = split_words(sql);
    if let Some(slots) = list_key_list_slots(&words) {
        return slots;
    }
    let get_keyword = |index: usize| words.get(index).filter(|it| !it.1).map_or("", |it| &it.0);
    let (mut slots, mut table, mut inserted_columns) = (Vec::new(), "", Vec::new());
    let (mut clause, mut depth, mut value_index, mut parameter_count) = ("", 0, 0, 0);
    for (index, (text, _)) in words.iter().enumerate() {
        let previous = index.checked_sub(1).map_or("", get_keyword);
        match get_keyword(index) {
            "(" => depth += 1,
            ")" => depth -= 1,
            "," => value_index += usize::from(clause == "VALUES" && depth == 1),
            keyword @ ("INTO" | "VALUES" | "SET") => clause = keyword,
            "WHERE" if depth == 0 => clause = "WHERE",
            "OR" | "ABORT" | "REPLACE" => {}
            parameter if parameter.starts_with('?') => {
                let number: usize = parameter[1..].parse().unwrap_or(parameter_count + 1);
                parameter_count = number.max(parameter_count);
                let is_cast = previous == "(" && get_keyword(index.wrapping_sub(2)) == "CAST";
                let start = if is_cast { index - 2 } else { index };
                let column = match get_keyword(start.wrapping_sub(1)) {
                    "=" | "IS" => words.get(start.wrapping_sub(2)).map(|it| &it.0),
                    _ => inserted_columns.get(value_index).copied(),
                };
                slots.extend(column.zip(number.checked_sub(1)).map(|(column, index)| Slot {
                    table: table.to_owned(),
                    column: column.clone(),
                    parameter_index: index,
                    is_stored: matches!(clause, "VALUES" | "SET"),
                }));
            }
            _ if matches!(previous, "INTO" | "FROM" | "UPDATE" | "ABORT") => table = text,
            _ if clause == "INTO" => inserted_columns.push(text),
            _ => {}
        }
    }
    slots
}
