//! The calls of `replica.transaction`, whose callback runs in the application, such as a browser tab.
//!
//! Invariant: a transaction that this owner does not know has applied nothing, unless its commit has
//! started. So its calls fail with `StaleSnapshot`, and the tab runs the callback again.

use std::collections::BTreeMap;

use lazypage_client::{
    PendingWrite, ReadToken, Replica, Rows, Script, TransactionRunner, WriteOptions,
    WriteTransaction, is_read_only_script, json,
};
use lazypage_core::{Error, ErrorKind, Result, error};
use parking_lot::Mutex;
use serde_json::Value as Json;

use crate::source::Source;

struct OpenTransaction {
    runner: TransactionRunner,
    attempt: Option<WriteTransaction>,
}

/// By the handle that the tab has chosen. A value is absent while a call uses it.
#[derive(Default)]
pub struct Transactions(Mutex<BTreeMap<String, Option<Box<OpenTransaction>>>>);

fn create_lost_error() -> Error {
    error!(StaleSnapshot, "the transaction was rolled back, for example by a change of owner")
}

fn run_script(
    attempt: &mut WriteTransaction,
    script: &Script,
    needs_read_token: bool,
) -> Result<Json> {
    let (mut rows, is_read_only) = (Rows::default(), is_read_only_script(script));
    // After the statements, a failure here would hide that they have run.
    let read_token =
        needs_read_token.then(|| attempt.create_initial_read_token(script)).transpose()?;
    for statement in &script.statements {
        rows = attempt.run_statement(statement, &script.parameters)?;
    }
    let changed_row_count = if is_read_only { 0 } else { attempt.get_changed_row_count() };
    if changed_row_count > 0 {
        rows.last_insert_rowid = attempt.get_last_insert_rowid();
    }
    let mut result = json::convert_rows(&rows);
    result["changed_row_count"] = changed_row_count.into();
    result["is_read_only"] = is_read_only.into();
    if let Some(token) = read_token.filter(|token| !token.queries.is_empty()) {
        result["read_token"] = token.to_string().into();
    }
    Ok(result)
}

impl Transactions {
    /// Runs `call`, which may wait, on the transaction `handle`. Returns `None` if that is unknown.
    fn access_transaction<T>(
        &self,
        handle: &str,
        call: impl FnOnce(&mut OpenTransaction) -> T,
    ) -> Option<T> {
        let mut transaction = self.0.lock().get_mut(handle)?.take()?;
        let result = call(&mut transaction);
        if let Some(slot) = self.0.lock().get_mut(handle) {
            *slot = Some(transaction);
        }
        Some(result)
    }

    /// Begins the next attempt of the transaction `handle`, and returns the id of its write.
    pub fn begin_attempt(
        &self,
        replica: &Replica,
        handle: &str,
        options: &WriteOptions,
    ) -> Result<Json> {
        if !self.0.lock().contains_key(handle) {
            let runner = TransactionRunner::new_remote(replica, options)?;
            let transaction = Box::new(OpenTransaction { runner, attempt: None });
            self.0.lock().insert(handle.to_owned(), Some(transaction));
        }
        let result = self.access_transaction(handle, |OpenTransaction { runner, attempt }| {
            *attempt = Some(runner.begin_attempt()?);
            Ok(runner.get_transaction_id().to_string().into())
        });
        result.unwrap_or_else(|| Err(create_lost_error()))
    }

    /// Runs the statements of `source`, and returns the result of the last.
    pub fn run_statements(
        &self,
        handle: &str,
        source: Source,
        needs_read_token: bool,
    ) -> Result<Json> {
        let script = source.into_script()?;
        let result = self.access_transaction(handle, |transaction| {
            let attempt = transaction.attempt.as_mut()?;
            transaction.runner.set_idle(false);
            let result = run_script(attempt, &script, needs_read_token);
            transaction.runner.set_idle(true);
            // The tab repeats this call with a new token, and a part of it may have run.
            if result.as_ref().is_err_and(|error| error.kind == ErrorKind::TokenExpired) {
                transaction.attempt = None;
            }
            Some(result)
        });
        let result = result.flatten().unwrap_or_else(|| Err(create_lost_error()));
        result.inspect_err(|error| self.record_failure(handle, error))
    }

    /// Commits the current attempt on the device, and puts its write in the outbox. With
    /// `needs_read_token`, it also returns the token of the attempt's queries after that write.
    pub fn submit_attempt(
        &self,
        handle: &str,
        needs_read_token: bool,
    ) -> Result<(PendingWrite, Option<ReadToken>)> {
        let attempt = self.access_transaction(handle, |transaction| {
            transaction.runner.set_idle(false);
            transaction.attempt.take()
        });
        attempt.flatten().ok_or_else(create_lost_error)?.submit_claimed_with_reads(needs_read_token)
    }

    pub fn record_failure(&self, handle: &str, error: &Error) {
        self.access_transaction(handle, |transaction| transaction.runner.record_failure(error));
    }

    /// Rolls the current attempt back, unless it has committed. Returns whether the callback may run
    /// again, or `None` if the transaction is unknown.
    pub fn finish_attempt(&self, handle: &str) -> Option<bool> {
        self.access_transaction(handle, |OpenTransaction { runner, attempt }| {
            attempt.take();
            runner.finish_attempt()
        })
    }

    pub fn close_transaction(&self, handle: &str) {
        self.finish_attempt(handle);
        let transaction = self.0.lock().remove(handle);
        drop(transaction);
    }
}
