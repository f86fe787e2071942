//! The calls of `replica.transaction`, whose callback runs in a tab.
//!
//! Invariant: a transaction that this owner does not know has applied nothing, unless its commit has
//! started. So its calls fail with `StaleSnapshot`, and the tab runs the callback again.

use std::collections::BTreeMap;

use lazypage_client::{
    PendingWrite, Replica, TransactionRunner, WriteOptions, WriteTransaction, is_read_only_script,
    json,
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
static TRANSACTIONS: Mutex<BTreeMap<String, Option<Box<OpenTransaction>>>> =
    Mutex::new(BTreeMap::new());

/// Runs `call`, which may wait, on the transaction `handle`. Returns `None` if that is unknown.
fn access_transaction<T>(handle: &str, call: impl FnOnce(&mut OpenTransaction) -> T) -> Option<T> {
    let mut transaction = TRANSACTIONS.lock().get_mut(handle)?.take()?;
    let result = call(&mut transaction);
    if let Some(slot) = TRANSACTIONS.lock().get_mut(handle) {
        *slot = Some(transaction);
    }
    Some(result)
}

fn create_lost_error() -> Error {
    error!(StaleSnapshot, "the transaction was rolled back, for example by a change of owner")
}

/// Begins the next attempt of the transaction `handle`, and returns the id of its write.
pub fn begin_attempt(replica: &Replica, handle: &str, options: &WriteOptions) -> Result<Json> {
    if !TRANSACTIONS.lock().contains_key(handle) {
        let runner = TransactionRunner::new_remote(replica, options)?;
        let transaction = Box::new(OpenTransaction { runner, attempt: None });
        TRANSACTIONS.lock().insert(handle.to_owned(), Some(transaction));
    }
    let result = access_transaction(handle, |OpenTransaction { runner, attempt }| {
        *attempt = Some(runner.begin_attempt()?);
        Ok(runner.get_transaction_id().to_string().into())
    });
    result.unwrap_or_else(|| Err(create_lost_error()))
}

/// Runs the statements of `source`, and returns the result of the last.
pub fn run_statements(handle: &str, source: Source) -> Result<Json> {
    let script = source.into_script()?;
    let result = access_transaction(handle, |OpenTransaction { attempt: slot, .. }| {
        let attempt = slot.as_mut()?;
        let result = script.statements.iter().try_fold(Default::default(), |_, statement| {
            attempt.run_statement(statement, &script.parameters)
        });
        let changed_row_count = attempt.get_changed_row_count();
        // The tab repeats this call with a new token, and a part of it may have run.
        slot.take_if(|_| result.as_ref().is_err_and(|error| error.kind == ErrorKind::TokenExpired));
        Some(result.map(|rows| {
            let (mut result, is_read_only) =
                (json::convert_rows(&rows), is_read_only_script(&script));
            result["changed_row_count"] = if is_read_only { 0 } else { changed_row_count }.into();
            result["is_read_only"] = is_read_only.into();
            result
        }))
    });
    let result = result.flatten().unwrap_or_else(|| Err(create_lost_error()));
    result.inspect_err(|error| record_failure(handle, error))
}

/// Commits the current attempt on the device, and puts its write in the outbox.
pub fn submit_attempt(handle: &str) -> Result<PendingWrite> {
    let attempt = access_transaction(handle, |transaction| transaction.attempt.take());
    attempt.flatten().ok_or_else(create_lost_error)?.submit()
}

pub fn record_failure(handle: &str, error: &Error) {
    access_transaction(handle, |transaction| transaction.runner.record_failure(error));
}

/// Rolls the current attempt back, unless it has committed. Returns whether the callback may run
/// again, or `None` if the transaction is unknown.
pub fn finish_attempt(handle: &str) -> Option<bool> {
    access_transaction(handle, |OpenTransaction { runner, attempt }| {
        attempt.take();
        runner.finish_attempt()
    })
}

pub fn close_transaction(handle: &str) {
    finish_attempt(handle);
    TRANSACTIONS.lock().remove(handle);
}

pub fn close_all_transactions() {
    TRANSACTIONS.lock().clear();
}
