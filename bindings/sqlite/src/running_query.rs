//! Finds the statement that is reading a missing page, so that the server can run it and send all
//! its pages at once. This uses none of the hooks that the application may want for itself.
//!
//! The result is only a hint. If the server runs something else, or fails on a table that only this
//! connection has, the pages are fetched by index.

use std::collections::BTreeMap;
use std::sync::Arc;

use lazypage_client::{RunningQuery, Script, Statement, Value};
use lazypage_core::page::compute_checksum;

use crate::attachments::Attachments;
use crate::bound_sql::BoundSql;
use crate::connection::ConnectionState;
use crate::row_log::RowLog;
use crate::words::{Names, rename_schemas};

/// A longer parameter counts as NULL.
pub const MAX_PARAMETER_BYTES: usize = 1 << 20;
/// The limit of each log that exists only for these hints.
pub const MAX_EARLIER_BYTES: usize = 4 << 20;
const MAX_REMEMBERED_QUERY_COUNT: usize = 16;

/// Reports each running statement of one connection once.
pub struct QueryFinder {
    connection: Arc<ConnectionState>,
    name_address: usize,
    /// The checksums of their SQL, with the parameters as literals.
    reported_queries: Vec<u64>,
    /// The number of logged statements that have been considered as earlier ones.
    logged_count: usize,
    /// See [`crate::created_tables::CreatedTables::list_new_statements`].
    reported_numbers: BTreeMap<String, u64>,
}

/// Returns `text` as a statement on the volume that is `schema_name` in its connection.
fn build_statement(text: &BoundSql, schema_name: &str, log: Option<&RowLog>) -> Option<Statement> {
    let sql = log.map(|log| log.created_tables.remove_temporary_keywords(&text.sql));
    let sql = rename_schemas(sql.as_deref().unwrap_or(&text.sql), schema_name);
    text.bind_parameters(&sql, |parameter| {
        Some(parameter.restore_value([].iter()).unwrap_or(Value::Null))
    })
}

impl QueryFinder {
    /// `name_address` identifies the volume among the databases of `connection`.
    pub fn new(connection: Arc<ConnectionState>, name_address: usize) -> Self {
        let (reported_queries, logged_count, reported_numbers) = Default::default();
        Self { connection, name_address, reported_queries, logged_count, reported_numbers }
    }

    /// Call it when the volume gets another reader.
    pub fn forget_queries(&mut self) {
        self.reported_queries.clear();
        self.logged_count = 0;
        self.reported_numbers.clear();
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
        let state = self.connection.clone();
        let row_log = state.row_log.try_lock();
        let convert_text = |text| build_statement(text, &schema_name, row_log.as_deref());
        let script = Script { statements: vec![convert_text(&text)?], ..Script::default() };
        let earlier = row_log.iter().flat_map(|log| self.list_earlier_statements(log, &text.sql));
        let earlier_statements = earlier.filter_map(convert_text).collect();
        Some(RunningQuery { script, earlier_statements })
    }

    /// Returns the statements that can change what `sql` reads, and that were not returned before.
    fn list_earlier_statements<'a>(&mut self, log: &'a RowLog, sql: &str) -> Vec<&'a BoundSql> {
        let (logged, created_tables) = (log.list_finished_statements(), &log.created_tables);
        let (mut names, mut writes, mut previous_sql) = (Names::from_sql(sql), Vec::new(), sql);
        for (index, write) in logged.iter().enumerate().skip(self.logged_count) {
            if write.is_outer_write
                && !write.has_no_effect
                && created_tables.parse_temporary_write(&write.text.sql).is_none()
            {
                if std::mem::replace(&mut previous_sql, &write.text.sql) != &*write.text.sql {
                    names.add_sql(&write.text.sql);
                }
                writes.push((index, write.long_text.as_deref().unwrap_or(&write.text)));
            }
        }
        self.logged_count = logged.len();
        let mut statements = created_tables.list_new_statements(names, &mut self.reported_numbers);
        statements.append(&mut writes);
        // The sort is stable, so a statement of a created table precedes the write with its index.
        statements.sort_by_key(|(log_index, _)| *log_index);
        statements.into_iter().map(|(_, text)| text).collect()
    }
}
