//! Commits whose failure may not reach the application.
//!
//! Outside BEGIN, a write with RETURNING that is not stepped to its end commits in `sqlite3_reset`, and
//! a blob handle when it is closed. Many hosts ignore the results of those calls.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use lazypage_client::{
    Platform, Replica, Script, Statement, SystemPlatform, TransactionId, WriteOptions,
};
use lazypage_core::Error;
use lazypage_core::script::RowChangeKind;

use crate::bound_sql::{BoundSql, Parameter};
use crate::host_connection::{HostConnection, RunningStatement};
use crate::row_changes::ChangedRecords;
use crate::row_log::{LoggedStatement, TransactionLog};
use crate::words::has_keyword;

/// Stands for a write without SQL whose rows are not known. It cannot run.
const BLOB_WRITE_SQL: &str = "UPDATE /* a write with sqlite3_blob_write */";

/// A write whose commit error the application may not see.
pub struct UnreportedWrite {
    /// The running statement, with whole parameters.
    text: BoundSql,
    /// What the outbox keeps if the commit fails.
    script: Script,
    /// The application's SQL, and the rowids that it has inserted in each table.
    source_script: Script,
    inserted_rowids: BTreeMap<String, RangeInclusive<i64>>,
}

/// Returns the writes of `statements` with those parameters that are known. It is not meant to run.
pub fn build_source_script(statements: &[LoggedStatement]) -> Script {
    let build_statement = |write: &LoggedStatement| {
        let parameters = write.text.parameters.iter();
        let parameters = parameters.filter_map(|it| it.restore_value([].iter())).collect();
        Statement { parameters, ..Statement::new(&*write.text.sql) }
    };
    let writes = statements.iter().filter(|it| it.is_outer_write && !it.has_no_effect);
    Script { statements: writes.map(build_statement).collect(), ..Script::default() }
}

/// A statement of which a parameter is not known gets none, so that it cannot be forced.
fn build_script<'a>(
    texts: impl Iterator<Item = &'a BoundSql>,
    records: Option<&ChangedRecords>,
) -> Script {
    let iterate_values = || records.into_iter().flat_map(ChangedRecords::iterate_values);
    let build_statement = |text: &BoundSql| {
        let statement =
            text.bind_parameters(&text.sql, |it: &Parameter| it.restore_value(iterate_values()));
        statement.unwrap_or_else(|| Statement::new(&*text.sql))
    };
    let describe_write = |text: &BoundSql| match text.sql.is_empty() {
        true => Statement::new(BLOB_WRITE_SQL),
        false => build_statement(text),
    };
    Script { statements: texts.map(describe_write).collect(), ..Script::default() }
}

impl UnreportedWrite {
    /// Keeps the rowids that `statements` have inserted, which the application may have seen.
    pub fn set_inserted_rowids(
        &mut self,
        connection: HostConnection,
        statements: &[LoggedStatement],
    ) {
        self.source_script.statements.extend(build_source_script(statements).statements);
        let mut events = statements.iter().flat_map(|statement| &statement.events).peekable();
        // The application may have replaced the update hook. The verb stands for the unknown table.
        let last_rowid = connection.get_counters().last_insert_rowid;
        if events.peek().is_none() && last_rowid > 0 {
            let verbs = ["insert", "replace"].into_iter();
            let verbs = verbs.filter(|verb| has_keyword(&self.text.sql, &[verb]));
            self.inserted_rowids.extend(verbs.map(|verb| (verb.into(), 1..=last_rowid)));
        }
        for event in events.filter(|event| event.kind == RowChangeKind::Insert) {
            let rowid = event.rowid;
            let range =
                self.inserted_rowids.entry(event.table.to_string()).or_insert(rowid..=rowid);
            *range = rowid.min(*range.start())..=rowid.max(*range.end());
        }
    }

    /// Keeps every write statement of `log`, with the exact values that `records` have.
    pub fn set_statements(&mut self, log: &TransactionLog, records: Option<&ChangedRecords>) {
        let writes = log.statements.iter().filter(|it| it.is_outer_write && !it.has_no_effect);
        let mut texts = Vec::from_iter(writes.map(|write| write.text.clone()));
        if let [text] = &mut texts[..]
            && text.sql == self.text.sql
        {
            text.parameters.clone_from(&self.text.parameters);
        }
        if !texts.is_empty() {
            self.script = build_script(texts.iter(), records);
        }
    }

    /// Keeps `script` in place of the SQL. Unless `is_accepted` by the replica, it only replaces the
    /// empty SQL of a blob handle.
    pub fn set_row_changes(&mut self, script: &Script, is_accepted: bool) {
        if is_accepted || self.text.sql.is_empty() {
            self.script = script.clone();
        }
    }
}

/// Returns the running write, if the application can end it before its last step.
pub fn find_suspendable_write(connection: HostConnection) -> Option<RunningStatement> {
    let statement = connection.find_running_write().filter(|_| connection.is_autocommit());
    statement.filter(|it| it.has_result_columns() || it.is_blob_handle())
}

/// Returns the write that is committing, unless that happens within `sqlite3_step`.
pub fn find_unreported_write(connection: HostConnection) -> Option<UnreportedWrite> {
    let is_stepping =
        || connection.query_text("SELECT lazypage_is_nested()").is_ok_and(|it| it == "true");
    let statement = find_suspendable_write(connection).filter(|_| !is_stepping())?;
    let text = statement.read_bound_sql(usize::MAX);
    let script = build_script([&text].into_iter(), None);
    Some(UnreportedWrite {
        source_script: script.clone(),
        script,
        text,
        inserted_rowids: BTreeMap::new(),
    })
}

/// Within a SQL function: returns whether its statement runs within the step of another. SQLite tells
/// that only by expanding SQL as a comment.
pub fn is_nested(connection: HostConnection) -> bool {
    let statement = connection.iterate_running_statements().next();
    statement.and_then(RunningStatement::expand_sql).is_some_and(|sql| sql.starts_with(b"-- "))
}

/// Makes sure that the outbox lists `write`, whose commit has failed with `error`.
pub fn keep_failed_write(replica: &Replica, write: UnreportedWrite, error: Error) -> Error {
    if let Some(id) = error.transaction_id {
        return error.with_queued_write(id);
    }
    let id = TransactionId(SystemPlatform::default().generate_random_bytes());
    let options = WriteOptions { transaction_id: Some(id), ..WriteOptions::default() };
    let UnreportedWrite { script, source_script, inserted_rowids: rowids, .. } = &write;
    match replica.store_unreported_write(script, &options, error.clone(), source_script, rowids) {
        Ok(()) if replica.has_write(id) => error.with_queued_write(id),
        _ => error,
    }
}
