//! The client as WebAssembly, for `js/worker.js`. Requests and results are JSON text.

mod big_integers;
mod caller;
mod calls;
mod coroutine;
mod host;
mod source;
mod transaction;
mod transport;
mod write;

use std::sync::Arc;
use std::time::Duration;

use lazypage_client::{Client, FILE_NAMES, Replica, ReplicaOptions, json};
use lazypage_core::{Error, Result, error};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::Value as Json;
use wasm_bindgen::prelude::*;

use crate::big_integers::{unwrap_big_integers, wrap_big_integers};
use crate::caller::Caller;
use crate::host::{BrowserPlatform, OpfsStore};
use crate::transport::FetchTransport;

#[wasm_bindgen(raw_module = "../js/engine.js")]
extern "C" {
    #[wasm_bindgen(js_name = getRequest)]
    fn get_request(id: i32) -> String;
    #[wasm_bindgen(js_name = reportOutcome)]
    fn report_outcome(id: i32, is_error: bool, text: &str);
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Settings {
    volume: String,
    endpoints: Vec<String>,
    token: String,
    timeout_ms: u32,
    cache_bytes: Option<u64>,
}

fn parse_json<T: serde::de::DeserializeOwned>(text: &str) -> Result<T> {
    let parsed = serde_json::from_str(text).and_then(|mut json| {
        unwrap_big_integers(&mut json);
        serde_json::from_value(json)
    });
    parsed.map_err(|cause| error!(InvalidArgument, "{cause}"))
}

fn format_json(mut json: Json) -> String {
    wrap_big_integers(&mut json);
    json.to_string()
}

fn format_error(error: Error) -> String {
    format_json(json::convert_error(&error))
}

/// Returns the files that must be open before [`open_engine`].
#[wasm_bindgen(js_name = listFileNames)]
pub fn list_file_names() -> Vec<String> {
    FILE_NAMES.map(String::from).into()
}

/// Opens the replica, without using the network. Throws an error's JSON text.
#[wasm_bindgen(js_name = openEngine)]
pub fn open_engine(settings: &str) -> Result<(), String> {
    std::panic::set_hook(Box::new(|panic| host::report_panic(&panic.to_string())));
    *ENGINE.lock() = Some(parse_json(settings).and_then(Engine::open).map_err(format_error)?);
    Ok(())
}

/// Closes the replica. No call may be running.
#[wasm_bindgen(js_name = closeEngine)]
pub fn close_engine() {
    calls::end_subscription();
    transaction::close_all_transactions();
    write::release_all_refusals();
    ENGINE.lock().take();
}

#[wasm_bindgen(js_name = setEngineToken)]
pub fn set_engine_token(token: &str) {
    get_engine().client.set_token(token);
}

#[wasm_bindgen(js_name = getEngineStatus)]
pub fn get_engine_status() -> String {
    let replica = get_engine().replica;
    let mut status = json::describe_status(&replica);
    status["data_version"] = replica.get_data_version().to_string().into();
    status["connection_error"] = transport::get_connection_error().map(|it| it.message).into();
    format_json(status)
}

/// Returns whether the outbox has the write `transaction_id`.
#[wasm_bindgen(js_name = hasEngineWrite)]
pub fn has_engine_write(transaction_id: &str) -> bool {
    transaction_id.parse().is_ok_and(|id| get_engine().replica.has_write(id))
}

/// Runs one [`calls::Request`]. Only this export may wait, and it must be started as a coroutine.
#[unsafe(export_name = "runCall")]
extern "C" fn run_call(id: i32) {
    let replica = get_engine().replica;
    let request = parse_json(&get_request(id));
    let result = request.and_then(|it| calls::run_request(&replica, it, Caller { call_id: id }));
    report_outcome(id, result.is_err(), &result.map_or_else(format_error, format_json));
}

#[derive(Clone)]
struct Engine {
    client: Client,
    replica: Replica,
}

static ENGINE: Mutex<Option<Engine>> = Mutex::new(None);

fn get_engine() -> Engine {
    ENGINE.lock().clone().expect("the worker opens the engine before it makes a call")
}

impl Engine {
    fn open(settings: Settings) -> Result<Self> {
        let transport = Arc::new(FetchTransport::new(&settings.endpoints)?);
        let client = Client::with_platform(transport, &settings.token, Arc::new(BrowserPlatform))
            .with_timeout(Duration::from_millis(settings.timeout_ms.into()));
        let mut options = ReplicaOptions::default();
        options.cache_bytes = settings.cache_bytes.unwrap_or(options.cache_bytes);
        let replica = client.open_replica_in(&settings.volume, Arc::new(OpfsStore), options)?;
        Ok(Self { client, replica })
    }
}
