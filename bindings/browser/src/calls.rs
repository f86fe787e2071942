//! The methods of the JavaScript `Replica`, in terms of the Rust one.

use std::time::Duration;

use lazypage_client::{
    ConnectionSettings, ReadOptions, ReadToken, Replica, Script, Subscription, WriteMode,
    WriteOptions, json, parse_script,
};
use lazypage_core::{ErrorKind, Result, error};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value as Json, json};

use crate::coroutine::wait_for_wakeup;

/// After this long, the subscribed tabs ask again, which shows that they are still open.
const SNAPSHOT_WAIT_TIMEOUT: Duration = Duration::from_secs(5);

/// Absent while a call waits on it.
static SUBSCRIPTION: Mutex<Option<Subscription>> = Mutex::new(None);

/// SQL with positional or named parameters, or the JSON form of a script.
#[derive(Deserialize)]
struct Source {
    sql: Json,
    #[serde(default)]
    parameters: Json,
}

impl Source {
    fn into_script(self) -> Result<Script> {
        let mut script = match &self.sql {
            Json::String(sql) => {
                let positional = self.parameters.as_array().into_iter().flatten();
                parse_script(sql, &positional.map(json::parse_value).collect::<Result<Vec<_>>>()?)
            }
            _ if self.parameters.as_array().is_some_and(|values| !values.is_empty()) => {
                return Err(error!(InvalidArgument, "a script takes no positional `parameters`"));
            }
            script => json::parse_script(&script.to_string())?,
        };
        for (name, value) in self.parameters.as_object().into_iter().flatten() {
            script.parameters.retain(|(other_name, _)| other_name != name);
            script.parameters.push((name.clone(), json::parse_value(value)?));
        }
        Ok(script)
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Write {
    source: Source,
    transaction_id: String,
    mode: Option<String>,
    based_on: Vec<String>,
    retry: bool,
    /// Set by `queue`, which does not wait for the outcome.
    is_queued: bool,
    /// Set if the worker that received the call has ended before the write was in the outbox.
    #[serde(default)]
    is_recovered: bool,
}

#[derive(Deserialize)]
#[serde(tag = "method", rename_all = "camelCase", rename_all_fields = "camelCase")]
enum Call {
    Sync {
        prefetch: Vec<Source>,
    },
    Query {
        source: Source,
        confirmed_only: bool,
    },
    Write(Write),
    PinQuery {
        name: String,
        source: Source,
    },
    UnpinQuery {
        name: String,
    },
    ListOutbox,
    RetryWrite {
        transaction_id: String,
        force: bool,
    },
    DiscardWrite {
        transaction_id: String,
    },
    WaitForSnapshot,
    Unsubscribe,
    /// Stores the pages that followed an acknowledgement.
    FinishWrites,
}

/// A call, with the settings of the tab's handle.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Request {
    #[serde(flatten)]
    call: Call,
    #[serde(default)]
    pragmas: Vec<String>,
    user_version: Option<i32>,
    #[serde(default)]
    is_local_only: bool,
}

impl Request {
    fn build_settings(&self) -> Result<ConnectionSettings> {
        let mut settings = ConnectionSettings::default();
        for pragma in &self.pragmas {
            let describe_error =
                || error!(InvalidArgument, "{pragma:?} is not a connection setting");
            settings.run_pragma(&format!("PRAGMA {pragma}"))?.ok_or_else(describe_error)?;
        }
        settings.set_user_version(self.user_version);
        settings.set_local_only(self.is_local_only);
        Ok(settings)
    }
}

/// `report_stored` is called when a write is in the outbox, before it waits for its outcome.
pub fn run_request(replica: &Replica, request: Request, report_stored: impl Fn()) -> Result<Json> {
    let replica = &replica.with_settings(request.build_settings()?);
    match request.call {
        Call::Sync { prefetch } => {
            let scripts = prefetch.into_iter().map(Source::into_script);
            let report = replica.sync_and_prefetch(&scripts.collect::<Result<Vec<_>>>()?)?;
            Ok(json::convert_sync_report(&report))
        }
        Call::Query { source, confirmed_only } => {
            let options = ReadOptions { confirmed_only };
            Ok(json::convert_query_result(&replica.query_script(&source.into_script()?, options)?))
        }
        Call::Write(write) => run_write(replica, write, report_stored),
        Call::PinQuery { name, source } => {
            replica.pin_query(&name, &source.into_script()?).map(Json::from)
        }
        Call::UnpinQuery { name } => replica.unpin_query(&name).map(Json::from),
        Call::ListOutbox => Ok(json::convert_outbox(&replica.list_outbox())),
        Call::RetryWrite { transaction_id, force } => {
            let retry_write = if force { Replica::force_write } else { Replica::retry_write };
            Ok(retry_write(replica, transaction_id.parse()?)?.to_string().into())
        }
        Call::DiscardWrite { transaction_id } => {
            replica.discard_write(transaction_id.parse()?).map(Json::from)
        }
        Call::WaitForSnapshot => wait_for_snapshot(replica),
        Call::Unsubscribe => {
            end_subscription();
            Ok(Json::Null)
        }
        Call::FinishWrites => {
            replica.wait_for_own_writes();
            Ok(Json::Null)
        }
    }
}

fn run_write(replica: &Replica, write: Write, report_stored: impl Fn()) -> Result<Json> {
    let script = write.source.into_script()?;
    let mut options = WriteOptions {
        transaction_id: Some(write.transaction_id.parse()?),
        mode: write.mode.as_deref().map(json::parse_write_mode).transpose()?,
        retry: write.retry,
        ..Default::default()
    };
    for token in write.based_on {
        options.based_on.get_or_insert_with(ReadToken::default).merge(token.parse()?);
    }
    let result = if write.is_recovered {
        return recover_write(replica, &script, options);
    } else if write.is_queued {
        replica.queue_script(&script, &options)?.get_local_result()
    } else if write.retry || replica.get_status().is_offline {
        replica.execute_script(&script, &options)?
    } else {
        let pending = replica.submit_script(&script, &options)?;
        report_stored();
        pending.wait()?
    };
    let mut json = json::convert_write_result(&result);
    json["transaction_id"] = json!(write.transaction_id);
    Ok(json)
}

/// Queues a write whose caller is gone, so that a refusal stays in the outbox. A `strict` write that
/// lacks pages becomes a `checked` one. One that cannot run on the device at all becomes a `script`,
/// and the server checks its read token.
fn recover_write(replica: &Replica, script: &Script, mut options: WriteOptions) -> Result<Json> {
    use ErrorKind::{Conflict, NotResident, Unavailable};
    let mut fallback_modes = [WriteMode::Checked, WriteMode::Script].into_iter();
    loop {
        match (replica.queue_script(script, &options), fallback_modes.next()) {
            (Err(error), Some(mode))
                if matches!(error.kind, NotResident | Unavailable | Conflict) =>
            {
                options.mode = Some(mode);
            }
            (result, _) => return result.map(|_| Json::Null),
        }
    }
}

/// Returns the report of a sync, or null if none was due. A new subscription starts with a sync.
fn wait_for_snapshot(replica: &Replica) -> Result<Json> {
    let (subscription, status) = (SUBSCRIPTION.lock().take(), replica.get_status());
    if status.is_offline {
        wait_for_wakeup(SNAPSHOT_WAIT_TIMEOUT);
        return Ok(Json::Null);
    }
    let (report, subscription) = match subscription {
        Some(mut subscription) if status.queued_write_count == 0 => {
            (subscription.wait_for_snapshot(SNAPSHOT_WAIT_TIMEOUT)?, subscription)
        }
        _ => (Some(replica.sync()?), replica.subscribe()),
    };
    *SUBSCRIPTION.lock() = Some(subscription);
    Ok(report.as_ref().map(json::convert_sync_report).into())
}

pub fn end_subscription() {
    SUBSCRIPTION.lock().take();
}
