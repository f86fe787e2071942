//! `execute`, `queue` and the commit of a `transaction`.
//!
//! Invariants:
//! - A call runs its SQL in one owner at most. When it is sent again, it only finds its outcome.
//! - A write leaves the device as failed only in direct reply to a message of its tab. After a
//!   wait, the tab may have ended, so the write stays in the outbox until the call is sent again.

use std::collections::BTreeMap;

use lazypage_client::{
    Outcome, PendingWrite, ReadToken, Replica, Script, TransactionId, WriteOptions, WriteResult,
    WriteStatus, is_read_only_script, json,
};
use lazypage_core::{Error, ErrorKind, Result, error};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::Value as Json;

use crate::source::Source;
use crate::{Caller, Dispatcher};

/// The refused writes whose tabs are expected to send their calls again.
pub type KeptRefusals = Mutex<BTreeMap<TransactionId, PendingWrite>>;

/// The write log stores this, so a new field needs a default.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Write {
    source: Source,
    transaction_id: String,
    mode: Option<String>,
    based_on: Vec<String>,
    retry: bool,
    background: bool,
    #[serde(default)]
    hides_retry: bool,
    /// Set by an edit, which must know what the result has shown.
    #[serde(default)]
    needs_read_token: bool,
    /// Set by `queue`, which does not wait for the outcome.
    is_queued: bool,
    /// Set if this owner or an earlier one has started the call before.
    #[serde(default)]
    is_resent: bool,
    /// Set if the call comes from the write log of an earlier owner.
    #[serde(default)]
    is_recovered: bool,
}

pub fn parse_write_options(mode: Option<String>, based_on: Vec<String>) -> Result<WriteOptions> {
    let mode = mode.as_deref().map(json::parse_write_mode).transpose()?;
    let mut options = WriteOptions { mode, ..Default::default() };
    for token in based_on {
        options.based_on.get_or_insert_with(ReadToken::default).merge(token.parse()?);
    }
    Ok(options)
}

impl Dispatcher {
    pub(crate) fn run_write(
        &self,
        replica: &Replica,
        write: Write,
        caller: &dyn Caller,
    ) -> Result<Json> {
        let (id, script) = (write.transaction_id.parse()?, write.source.into_call_script()?);
        let options = WriteOptions {
            transaction_id: Some(id),
            retry: write.retry,
            is_background: write.background,
            hides_retry: write.hides_retry,
            ..parse_write_options(write.mode, write.based_on)?
        };
        if write.is_recovered {
            return replica.recover_script(&script, &options, !write.is_queued).map(Json::from);
        }
        let is_resent = write.is_resent && !is_read_only_script(&script);
        let (kept_refusals, is_queued) = (&self.kept_refusals, write.is_queued);
        let call = WriteCall { replica, kept_refusals, caller, id, script, options, is_queued };
        let mut result = if is_resent { call.resume_write()? } else { call.start_write()? };
        if write.needs_read_token && result.read_token.is_none() {
            let mut settings = replica.get_settings().clone();
            settings.set_local_only(is_queued);
            let replica = replica.with_settings(settings);
            result.read_token = replica.create_result_token(&call.script, &result.rows);
        }
        Ok(json::convert_write_result(&WriteResult { transaction_id: Some(id), ..result }))
    }

    /// Commits the current attempt of the transaction `handle`, whose write has `id`.
    pub(crate) fn commit_attempt(
        &self,
        replica: &Replica,
        handle: &str,
        id: TransactionId,
        is_resent: bool,
        needs_read_token: bool,
        caller: &dyn Caller,
    ) -> Result<Json> {
        let (kept_refusals, (script, options)) = (&self.kept_refusals, Default::default());
        let call =
            WriteCall { replica, kept_refusals, caller, id, script, options, is_queued: false };
        let submit_attempt = || {
            let (pending, read_token) =
                self.transactions.submit_attempt(handle, needs_read_token)?;
            caller.report_stored();
            let result = match replica.get_status().is_offline {
                true => pending.get_local_result(),
                false => call.wait_for_outcome(pending)?,
            };
            Ok(WriteResult { read_token: read_token.or(result.read_token), ..result })
        };
        let result = if is_resent { call.resume_write() } else { submit_attempt() };
        let result = result.inspect_err(|error| self.transactions.record_failure(handle, error))?;
        Ok(json::convert_write_result(&result))
    }
}

struct WriteCall<'a> {
    replica: &'a Replica,
    kept_refusals: &'a KeptRefusals,
    caller: &'a dyn Caller,
    id: TransactionId,
    script: Script,
    options: WriteOptions,
    is_queued: bool,
}

impl WriteCall<'_> {
    fn start_write(&self) -> Result<WriteResult> {
        let Self { replica, script, options, .. } = self;
        if self.is_queued {
            let pending = self.store_write(|| replica.queue_script(script, options))?;
            Ok(pending.get_local_result())
        } else if options.retry || replica.get_status().is_offline {
            let on_stored = || self.caller.report_stored();
            self.store_write(|| replica.execute_script_and_notify(script, options, &on_stored))
        } else {
            let pending = self.store_write(|| replica.submit_claimed_script(script, options))?;
            self.caller.report_stored();
            self.wait_for_outcome(pending)
        }
    }

    /// Runs `action`, and once more if the token had expired. The write keeps its position.
    fn run_with_token_refresh<T>(&self, mut action: impl FnMut() -> Result<T>) -> Result<T> {
        match action() {
            Err(error) if error.kind == ErrorKind::TokenExpired && self.caller.refresh_token() => {
                action()
            }
            result => result,
        }
    }

    /// Runs `submit`. If that fails after a wait, puts the write in the outbox nevertheless.
    fn store_write<T>(&self, submit: impl FnMut() -> Result<T>) -> Result<T> {
        self.run_with_token_refresh(submit).map_err(|error| self.store_failed_write(error))
    }

    /// Returns the error for the tab. A write that the outbox cannot take fails with `error` alone.
    fn store_failed_write(&self, error: Error) -> Error {
        let Self { replica, script, options, id, .. } = self;
        if !self.caller.has_waited() || error.is_queued || replica.has_write(*id) {
            return error;
        }
        let needs_network = error.kind.is_transient()
            || matches!(error.kind, ErrorKind::NotResident | ErrorKind::TokenExpired);
        if needs_network && self.caller.has_stopped() {
            let is_stored = replica.recover_script(script, options, !self.is_queued).is_ok();
            return if is_stored { error.with_queued_write(*id) } else { error };
        }
        if replica.store_refused_write(script, options, error.clone()).is_ok()
            && let Some(mut pending) = replica.watch_write(*id)
        {
            // This hides the refusal from other calls. The resent call reads the outcome.
            _ = pending.wait_and_keep_refusal();
            self.keep_refusal(pending);
        }
        error
    }

    fn keep_refusal(&self, pending: PendingWrite) {
        self.kept_refusals.lock().insert(self.id, pending);
        self.caller.report_kept_refusal();
    }

    fn wait_for_outcome(&self, mut pending: PendingWrite) -> Result<WriteResult> {
        // The outer error is that of the wait. A stored refusal can be `TokenExpired` too.
        let outcome = self.run_with_token_refresh(|| match pending.wait_and_keep_refusal() {
            Err(error) if !pending.is_decided() => Err(error),
            Err(_) => Ok(pending.wait_and_keep_refusal()),
            outcome => Ok(outcome),
        });
        match outcome? {
            Err(error) if self.caller.has_waited() => {
                self.keep_refusal(pending);
                Err(error)
            }
            Err(_) => pending.wait_and_remove_if_refused(),
            result => result,
        }
    }

    /// Returns the outcome of a call that has been started before.
    fn resume_write(&self) -> Result<WriteResult> {
        let kept_refusal = self.kept_refusals.lock().remove(&self.id);
        let Some(mut pending) = self.replica.watch_latest_attempt(self.id).or(kept_refusal) else {
            return self.find_recorded_outcome();
        };
        // `queue` throws the errors of the device, and leaves the servers' refusals in the outbox.
        let has_local_error = pending.is_decided()
            && pending.wait_and_keep_refusal().is_err_and(|error| error.transaction_id.is_none());
        if self.is_queued && !has_local_error {
            return Ok(pending.get_local_result());
        }
        // `StaleSnapshot` is final only for its base, so the id is still applied at most once.
        let is_stale = |error: Error| error.kind == ErrorKind::StaleSnapshot;
        if self.options.retry && pending.wait_and_keep_refusal().is_err_and(is_stale) {
            _ = pending.wait_and_remove_if_refused();
            return self.start_write();
        }
        self.wait_for_outcome(pending)
    }

    /// Asks the servers for the outcome of a write that is no longer in the outbox.
    fn find_recorded_outcome(&self) -> Result<WriteResult> {
        let Self { replica, id, .. } = *self;
        let start_statistics = replica.get_statistics();
        let describe_failure = |cause| {
            error!(OutcomeUnknown, "cannot look up the outcome: {cause}").with_unknown_outcome(id)
        };
        let outcome = self.run_with_token_refresh(|| replica.find_outcome(id));
        let (status, lsn, mut rows) = match outcome.map_err(describe_failure)? {
            Some(Outcome::Committed { snapshot, rows }) => {
                (WriteStatus::Committed(snapshot), snapshot.lsn, rows)
            }
            Some(Outcome::Unchanged { lsn, rows }) => (WriteStatus::Unchanged, lsn, rows),
            Some(Outcome::Refused(error)) => return Err(error),
            None => {
                return Err(error!(
                    Unavailable,
                    "write {id} has no outcome and has left the outbox: it failed while the \
                     replica changed owners, or another tab has discarded it"
                ));
            }
        };
        // The outcome of a `strict` write has no rows.
        rows.is_truncated |= rows == Default::default();
        Ok(WriteResult {
            status,
            lsn,
            rows,
            transaction_id: Some(id),
            read_token: None,
            is_forced: false,
            attempt_count: 1,
            statistics: replica.get_statistics().subtract_earlier(start_statistics),
        })
    }
}
