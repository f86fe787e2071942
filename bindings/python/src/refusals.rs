//! Logs the refused writes that an automatic sync has found, since no caller receives its report.
//! The pool's warnings use the same queue.

use std::{
    collections::HashSet,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::Duration,
};

use lazypage_client::{Error, TransactionId};
use parking_lot::Mutex;
use pyo3::prelude::*;

/// Beyond this, the ids are forgotten, and a refusal may be logged again.
const MAX_LOGGED_ID_COUNT: usize = 65_536;
/// Further refusals are left for a later sync.
const MAX_MESSAGE_COUNT: usize = 1024;
/// A forked child may have inherited the lock from a thread that it does not have.
const LOCK_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
struct RefusalLog {
    logged_ids: HashSet<TransactionId>,
    messages: Vec<String>,
}

static LOG: Mutex<Option<RefusalLog>> = Mutex::new(None);
static HAS_MESSAGES: AtomicBool = AtomicBool::new(false);

/// Queues a warning. It may run on the pool's thread, which must not enter the interpreter.
pub fn record_refusal(volume: &str, id: TransactionId, error: &Error) {
    let Some(mut log) = LOG.try_lock_for(LOCK_TIMEOUT) else { return };
    let log = log.get_or_insert_default();
    if log.logged_ids.len() >= MAX_LOGGED_ID_COUNT {
        log.logged_ids.clear();
    }
    if log.messages.len() < MAX_MESSAGE_COUNT && log.logged_ids.insert(id) {
        log.messages.push(format!(
            "queued write {id} to volume {volume:?} has failed, and stays in the outbox, where \
             replica.list_outbox() shows it: {error}"
        ));
        HAS_MESSAGES.store(true, SeqCst);
    }
}

/// Queues a warning of the pool. It may run on the pool's thread.
pub fn record_warning(message: &str) {
    let Some(mut log) = LOG.try_lock_for(LOCK_TIMEOUT) else { return };
    let log = log.get_or_insert_default();
    if log.messages.len() < MAX_MESSAGE_COUNT {
        log.messages.push(message.to_owned());
        HAS_MESSAGES.store(true, SeqCst);
    }
}

/// Passes the queued warnings to the logger `lazypage`. Its failure must not replace a call's result.
pub fn log_refusals(py: Python<'_>) {
    if !HAS_MESSAGES.load(SeqCst) || !HAS_MESSAGES.swap(false, SeqCst) {
        return;
    }
    let take_messages = |log: &mut RefusalLog| std::mem::take(&mut log.messages);
    let messages = LOG.try_lock_for(LOCK_TIMEOUT).and_then(|mut it| it.as_mut().map(take_messages));
    for message in messages.into_iter().flatten() {
        let logger =
            py.import("logging").and_then(|it| it.call_method1("getLogger", ("lazypage",)));
        if let Err(error) = logger.and_then(|it| it.call_method1("warning", ("%s", message))) {
            error.write_unraisable(py, None);
        }
    }
}
