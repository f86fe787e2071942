//! The calls of SQL without a replica.

use lazypage_client::{Client, Result, WriteOptions, json};
use serde::Deserialize;
use serde_json::Value as Json;

use crate::source::Source;
use crate::write::parse_write_options;
use crate::{format_error, format_json, parse_json};

#[derive(Deserialize)]
#[serde(tag = "method", rename_all = "camelCase", rename_all_fields = "camelCase")]
enum RemoteCall {
    Query { source: Source },
    Execute { source: Source, transaction_id: String, mode: Option<String>, based_on: Vec<String> },
}

fn run_request(client: &Client, volume: &str, call: RemoteCall) -> Result<Json> {
    match call {
        RemoteCall::Query { source } => {
            Ok(json::convert_query_result(&client.query_remote(volume, &source.into_script()?)?))
        }
        RemoteCall::Execute { source, transaction_id, mode, based_on } => {
            let transaction_id = Some(transaction_id.parse()?);
            let options = WriteOptions { transaction_id, ..parse_write_options(mode, based_on)? };
            let result = client.execute_remote(volume, &source.into_script()?, &options)?;
            Ok(json::convert_write_result(&result))
        }
    }
}

/// Like [`Dispatcher::run_call`](crate::Dispatcher::run_call), for SQL that runs on the servers.
pub fn run_remote_call(client: &Client, volume: &str, request: &str) -> Result<String, String> {
    let result = parse_json(request).and_then(|call| run_request(client, volume, call));
    result.map(format_json).map_err(format_error)
}
