//! `execute` and `queue`, also when an earlier owner has left the call unfinished.

use lazypage_client::{
    Outcome, ReadToken, Replica, Script, TransactionId, WriteMode, WriteOptions, WriteResult,
    WriteStatus, json,
};
use lazypage_core::{ErrorKind, Result};
use serde::Deserialize;
use serde_json::Value as Json;

use crate::source::Source;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Write {
    source: Source,
    transaction_id: String,
    mode: Option<String>,
    based_on: Vec<String>,
    retry: bool,
    background: bool,
    /// Set by `queue`, which does not wait for the outcome.
    is_queued: bool,
    /// Set if the tab has sent the call to an earlier owner too.
    #[serde(default)]
    is_resent: bool,
    /// Set if the call comes from the write log of an earlier owner.
    #[serde(default)]
    is_recovered: bool,
}

/// `report_stored` is called when the write is in the outbox, before it waits for its outcome.
pub fn run_write(replica: &Replica, write: Write, report_stored: impl Fn()) -> Result<Json> {
    let (id, script) = (write.transaction_id.parse()?, write.source.into_script()?);
    let mut options = WriteOptions {
        transaction_id: Some(id),
        mode: write.mode.as_deref().map(json::parse_write_mode).transpose()?,
        retry: write.retry,
        is_background: write.background,
        ..Default::default()
    };
    for token in write.based_on {
        options.based_on.get_or_insert_with(ReadToken::default).merge(token.parse()?);
    }
    if write.is_recovered {
        return recover_write(replica, &script, options).map(Json::from);
    }
    let result = if write.is_resent
        && let Some(result) = find_earlier_success(replica, id)
    {
        result
    } else if write.is_queued {
        replica.queue_script(&script, &options)?.get_local_result()
    } else if write.retry || replica.get_status().is_offline {
        replica.execute_script(&script, &options)?
    } else {
        let mut pending = replica.submit_script(&script, &options)?;
        report_stored();
        pending.wait_and_remove_if_refused()?
    };
    Ok(json::convert_write_result(&WriteResult { transaction_id: Some(id), ..result }))
}

/// Returns the result of a write that has committed and left the outbox. The server would not apply
/// it again, but until it had answered, reads and later writes would see it twice.
fn find_earlier_success(replica: &Replica, id: TransactionId) -> Option<WriteResult> {
    if replica.watch_write(id).is_some() {
        return None;
    }
    let start_statistics = replica.get_statistics();
    let (status, lsn, rows) = match replica.find_outcome(id).ok()?? {
        Outcome::Committed { snapshot, rows } => {
            (WriteStatus::Committed(snapshot), snapshot.lsn, rows)
        }
        Outcome::Unchanged { lsn, rows } => (WriteStatus::Unchanged, lsn, rows),
        Outcome::Refused(_) => return None,
    };
    let statistics = replica.get_statistics().subtract_earlier(start_statistics);
    let (transaction_id, read_token) = (Some(id), None);
    Some(WriteResult {
        status,
        lsn,
        rows,
        transaction_id,
        read_token,
        attempt_count: 1,
        statistics,
    })
}

/// Queues a write whose caller may be gone, so that a refusal stays in the outbox. A `strict` write
/// that lacks pages becomes a `checked` one. One that cannot run on the device at all becomes a
/// `script`, and the server checks its read token.
fn recover_write(replica: &Replica, script: &Script, mut options: WriteOptions) -> Result<()> {
    use ErrorKind::{Conflict, NotResident, Unavailable};
    let mut fallback_modes = [WriteMode::Checked, WriteMode::Script].into_iter();
    loop {
        match (replica.queue_script(script, &options), fallback_modes.next()) {
            (Err(error), Some(mode))
                if matches!(error.kind, NotResident | Unavailable | Conflict) =>
            {
                options.mode = Some(mode);
            }
            (result, _) => return result.map(drop),
        }
    }
}
