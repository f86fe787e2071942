//! The client as WebAssembly, for `js/worker.js`. Requests and results are JSON text.

mod caller;
mod coroutine;
mod host;
mod transport;

use std::sync::Arc;
use std::time::Duration;

use lazypage_api::{Dispatcher, format_error, format_json, parse_json};
use lazypage_client::{Client, FILE_NAMES, ReplicaOptions, Result};
use parking_lot::Mutex;
use serde::Deserialize;
use wasm_bindgen::prelude::*;

use crate::caller::Tab;
use crate::host::{BrowserPlatform, OpfsStore};
use crate::transport::FetchTransport;

#[wasm_bindgen(raw_module = "../js/engine.js")]
extern "C" {
    #[wasm_bindgen(js_name = getRequest)]
    fn get_request(id: i32) -> String;
    #[wasm_bindgen(js_name = isDeletion)]
    fn is_deletion(id: i32) -> bool;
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
    ENGINE.lock().take();
}

#[wasm_bindgen(js_name = setEngineToken)]
pub fn set_engine_token(token: &str) {
    get_engine().client.set_token(token);
}

#[wasm_bindgen(js_name = getEngineStatus)]
pub fn get_engine_status() -> String {
    let mut status = get_engine().dispatcher.describe_status();
    status["connection_error"] = transport::get_connection_error().map(|it| it.message).into();
    format_json(status)
}

/// Returns whether the outbox has the write `transaction_id`.
#[wasm_bindgen(js_name = hasEngineWrite)]
pub fn has_engine_write(transaction_id: &str) -> bool {
    transaction_id.parse().is_ok_and(|id| get_engine().dispatcher.get_replica().has_write(id))
}

/// Runs one call. Only this export may wait, and it must be started as a coroutine.
#[unsafe(export_name = "runCall")]
extern "C" fn run_call(id: i32) {
    let result = match is_deletion(id) {
        true => delete_replica(&get_request(id)).map(|()| "null".to_owned()).map_err(format_error),
        false => get_engine().dispatcher.run_call(&get_request(id), &Tab { call_id: id }),
    };
    let (Ok(text) | Err(text)) = &result;
    report_outcome(id, result.is_err(), text);
}

/// Closes the replica, and releases its leases. No other call may be running.
fn delete_replica(request: &str) -> Result<()> {
    let dispatcher = ENGINE.lock().take().and_then(|engine| Arc::into_inner(engine.dispatcher));
    dispatcher.expect("the owner has ended all calls").delete_replica(request)
}

#[derive(Clone)]
struct Engine {
    client: Client,
    dispatcher: Arc<Dispatcher>,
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
        Ok(Self { client, dispatcher: Arc::new(Dispatcher::new(replica)) })
    }
}
