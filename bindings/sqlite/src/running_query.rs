//! Finds the statement that is reading a missing page, so that the server can run it and send all
//! its pages at once. This uses none of the hooks that the application may want for itself.
//!
//! The text is only a hint. If the server runs something else, or fails on a function that only
//! the application has, the pages are fetched by index.

use std::sync::Arc;

use crate::connection::ConnectionState;

/// A longer statement, such as one with a blob parameter, costs more to upload than it saves.
const MAX_SQL_BYTES: usize = 8 << 10;
const MAX_REMEMBERED_QUERY_COUNT: usize = 16;

/// Reports each running statement of one connection once.
pub struct QueryFinder {
    connection: Arc<ConnectionState>,
    reported_queries: Vec<String>,
}

impl QueryFinder {
    pub fn new(connection: Arc<ConnectionState>) -> Self {
        Self { connection, reported_queries: Vec::new() }
    }

    pub fn forget_queries(&mut self) {
        self.reported_queries.clear();
    }

    /// Returns a running statement that is not yet reported, with its parameters as literals.
    ///
    /// # Safety
    /// Called from a file method of the connection's main database.
    pub unsafe fn find_new_query(&mut self) -> Option<&str> {
        // SAFETY: guaranteed by the caller.
        let statements =
            unsafe { self.connection.get_host_connection() }.iterate_running_statements();
        let sql = (statements.filter_map(|it| String::from_utf8(it.expand_sql()?).ok()))
            .find(|sql| sql.len() <= MAX_SQL_BYTES && !self.reported_queries.contains(sql))?;
        self.reported_queries.truncate(MAX_REMEMBERED_QUERY_COUNT - 1);
        self.reported_queries.insert(0, sql);
        Some(&self.reported_queries[0])
    }
}
