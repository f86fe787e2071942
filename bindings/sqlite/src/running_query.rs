//! Finds the statement that is reading a missing page, so that the server can run it and send all
//! its pages at once. This uses none of the hooks that the application may want for itself.
//!
//! The result is only a hint. If the server runs something else, or fails on a table that only this
//! connection has, the pages are fetched by index.

use std::sync::Arc;

use lazypage_client::{RunningQuery, Script, Statement, Value};
use lazypage_core::page::compute_checksum;

use crate::attachments::Attachments;
use crate::bound_sql::BoundSql;
use crate::connection::ConnectionState;
use crate::words::rename_schemas;

/// A longer parameter counts as NULL.
const MAX_PARAMETER_BYTES: usize = 1 << 20;
const MAX_REMEMBERED_QUERY_COUNT: usize = 16;

/// Reports each running statement of one connection once.
pub struct QueryFinder {
    connection: Arc<ConnectionState>,
    name_address: usize,
    /// The checksums of their SQL, with the parameters as literals.
    reported_queries: Vec<u64>,
    /// The number of logged statements that have been considered as earlier ones.
    logged_count: usize,
}

/// Returns `text` as a statement on the volume that is `schema_name` in its connection.
fn build_statement(text: &BoundSql, schema_name: &str) -> Option<Statement> {
    text.bind_parameters(&rename_schemas(&text.sql, schema_name), |parameter| {
        Some(parameter.restore_value([].iter()).unwrap_or(Value::Null))
    })
}

impl QueryFinder {
    /// `name_address` identifies the volume among the databases of `connection`.
    pub fn new(connection: Arc<ConnectionState>, name_address: usize) -> Self {
        Self { connection, name_address, reported_queries: Vec::new(), logged_count: 0 }
    }

    /// Call it when the volume gets another reader.
    pub fn forget_queries(&mut self) {
        self.reported_queries.clear();
        self.logged_count = 0;
    }

    /// Returns a running statement that is not yet reported, with the writes since the previous one.
    ///
    /// # Safety
    /// Called from a file method of the volume.
    pub unsafe fn find_new_query(&mut self) -> Option<RunningQuery> {
        // SAFETY: guaranteed by the caller.
        let connection = unsafe { self.connection.get_host_connection() };
        let statements = connection.iterate_running_statements();
        let (statement, checksum) = (statements.filter(|statement| !statement.is_blob_handle()))
            .filter_map(|statement| Some((statement, compute_checksum(&statement.expand_sql()?))))
            .find(|(_, checksum)| !self.reported_queries.contains(checksum))?;
        self.reported_queries.truncate(MAX_REMEMBERED_QUERY_COUNT - 1);
        self.reported_queries.insert(0, checksum);

        let schema_name =
            Attachments::read(connection, self.name_address).ok()?.volume.get_name().to_string();
        let counters = Some(connection.get_counters());
        let text = BoundSql { counters, ..statement.read_bound_sql(MAX_PARAMETER_BYTES) };
        let script =
            Script { statements: vec![build_statement(&text, &schema_name)?], ..Script::default() };

        let row_log = self.connection.row_log.try_lock();
        let logged = row_log.as_ref().map_or(&[][..], |log| log.list_finished_statements());
        let writes = logged.iter().skip(self.logged_count);
        let earlier_statements = (writes
            .filter(|write| write.is_outer_write && !write.has_no_effect))
        .filter_map(|write| build_statement(&write.text, &schema_name))
        .collect();
        self.logged_count = logged.len();
        Some(RunningQuery { script, earlier_statements })
    }
}
