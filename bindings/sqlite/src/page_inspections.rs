//! Refuses the statements that examine the pages of a partial view. SQLite would report corruption.

use lazypage_core::{Error, error};

use crate::host_connection::RunningStatement;
use crate::words::{Names, has_keyword, strip_keyword};

pub const CHECK_PRAGMAS: [&str; 2] = ["integrity_check", "quick_check"];

pub fn is_page_inspection(statement: RunningStatement) -> bool {
    let sql = statement.read_sql();
    match strip_keyword(&sql, "pragma") {
        Some(_) => CHECK_PRAGMAS.iter().any(|name| Names::from_sql(&sql).has_name(name)),
        None => has_keyword(&sql, &["dbstat"]),
    }
}

pub fn create_inspection_error() -> Error {
    error!(NotResident, "the statement examines pages, and queued writes lack some")
}
