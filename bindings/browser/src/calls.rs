//! The methods of the JavaScript `Replica`, in terms of the Rust one.

use lazypage_client::{ReadOptions, ReadToken, Replica, Script, WriteOptions, json, parse_script};
use lazypage_core::Result;
use serde::Deserialize;
use serde_json::{Value as Json, json};

/// SQL with positional or named parameters, or the JSON form of a script.
#[derive(Deserialize)]
pub struct Source {
    sql: Json,
    #[serde(default)]
    parameters: Json,
}

impl Source {
    fn into_script(self) -> Result<Script> {
        let Json::String(sql) = &self.sql else { return json::parse_script(&self.sql.to_string()) };
        let positional = self.parameters.as_array().into_iter().flatten().map(json::parse_value);
        let mut script = parse_script(sql, &positional.collect::<Result<Vec<_>>>()?);
        for (name, value) in self.parameters.as_object().into_iter().flatten() {
            script.parameters.push((name.clone(), json::parse_value(value)?));
        }
        Ok(script)
    }
}

#[derive(Deserialize)]
#[serde(tag = "method", rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum Call {
    Sync {
        prefetch: Vec<Source>,
    },
    Query {
        source: Source,
        confirmed_only: bool,
    },
    Execute {
        source: Source,
        transaction_id: String,
        mode: Option<String>,
        based_on: Vec<String>,
        retry: bool,
    },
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
    GetStatus,
    /// Stores the pages that followed an acknowledgement.
    FinishWrites,
}

pub fn run_call(replica: &Replica, call: Call) -> Result<Json> {
    match call {
        Call::Sync { prefetch } => {
            let scripts =
                prefetch.into_iter().map(Source::into_script).collect::<Result<Vec<_>>>()?;
            sync_replica(replica, &scripts)
        }
        Call::Query { source, confirmed_only } => {
            let result =
                replica.query_script(&source.into_script()?, ReadOptions { confirmed_only })?;
            let mut json = json::convert_rows(&result.rows);
            json["read_token"] = result.read_token.to_string().into();
            json["lsn"] = result.view.snapshot.id.lsn.into();
            json["included_write_count"] = result.view.included_write_count.into();
            json["missing_write_count"] = result.view.missing_write_count.into();
            Ok(json::add_statistics(json, result.statistics))
        }
        Call::Execute { source, transaction_id, mode, based_on, retry } => {
            let mut options = WriteOptions {
                transaction_id: Some(transaction_id.parse()?),
                retry,
                ..Default::default()
            };
            options.mode = mode.as_deref().map(json::parse_write_mode).transpose()?;
            for token in based_on {
                options.based_on.get_or_insert_with(ReadToken::default).merge(token.parse()?);
            }
            let result = replica.execute_script(&source.into_script()?, &options)?;
            let mut json = json::convert_rows(&result.rows);
            json["status"] = json::format_write_status(result.status).into();
            json["lsn"] = result.lsn.into();
            json["transaction_id"] = transaction_id.into();
            Ok(json::add_statistics(json, result.statistics))
        }
        Call::PinQuery { name, source } => {
            replica.pin_query(&name, &source.into_script()?).map(Json::from)
        }
        Call::UnpinQuery { name } => replica.unpin_query(&name).map(Json::from),
        Call::ListOutbox => {
            Ok(replica.list_outbox().iter().map(json::convert_outbox_write).collect())
        }
        Call::RetryWrite { transaction_id, force } => {
            let retry_write = if force { Replica::force_write } else { Replica::retry_write };
            Ok(retry_write(replica, transaction_id.parse()?)?.to_string().into())
        }
        Call::DiscardWrite { transaction_id } => {
            replica.discard_write(transaction_id.parse()?).map(Json::from)
        }
        Call::GetStatus => Ok(json::describe_status(replica)),
        Call::FinishWrites => {
            replica.wait_for_own_writes();
            Ok(Json::Null)
        }
    }
}

fn sync_replica(replica: &Replica, scripts: &[Script]) -> Result<Json> {
    let report = replica.sync_and_prefetch(scripts)?;
    let committed = report
        .committed
        .iter()
        .map(|(id, snapshot)| json!({ "transaction_id": id.to_string(), "lsn": snapshot.lsn }));
    let failed_pins = report
        .failed_pins
        .iter()
        .map(|(name, error)| json!({ "name": name, "message": error.to_string() }));
    let reassigned_rowids = report.reassigned_rowids.iter().map(|(id, range)| {
        json!({ "transaction_id": id.to_string(), "table": range.table, "first": range.first, "last": range.last })
    });
    let json = json!({
        "lsn": report.snapshot.id.lsn,
        "committed": committed.collect::<Json>(),
        "conflicts": report.refused.iter().map(json::convert_outbox_write).collect::<Json>(),
        "failed_pins": failed_pins.collect::<Json>(),
        "reassigned_rowids": reassigned_rowids.collect::<Json>(),
        "was_reset": report.was_reset,
    });
    Ok(json::add_statistics(json, report.statistics))
}
