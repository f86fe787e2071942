//! The client as WebAssembly, for `js/worker.js`. Requests and results are JSON text.

mod big_integers;
mod calls;
mod host;
mod transport;

use std::sync::Arc;
use std::time::Duration;

use lazypage_client::{Client, FILE_NAMES, Replica, ReplicaOptions, json};
use lazypage_core::{Error, Result, error};
use serde::Deserialize;
use serde_json::Value as Json;
use wasm_bindgen::prelude::*;

use crate::big_integers::{unwrap_big_integers, wrap_big_integers};
use crate::host::{BrowserPlatform, OpfsStore};
use crate::transport::XhrTransport;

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

/// Returns the files that must be open before [`Engine::new`].
#[wasm_bindgen(js_name = listFileNames)]
pub fn list_file_names() -> Vec<String> {
    FILE_NAMES.map(String::from).into()
}

/// One open replica. Its methods throw an error's JSON text.
#[wasm_bindgen]
pub struct Engine {
    client: Client,
    replica: Replica,
}

#[wasm_bindgen]
impl Engine {
    /// Opens the replica, without using the network.
    #[wasm_bindgen(constructor)]
    pub fn new(settings: &str) -> Result<Self, String> {
        std::panic::set_hook(Box::new(|panic| host::report_panic(&panic.to_string())));
        parse_json(settings).and_then(Self::open).map_err(format_error)
    }

    /// Runs one [`calls::Call`].
    #[wasm_bindgen(js_name = runCall)]
    pub fn run_call(&self, call: &str) -> Result<String, String> {
        let result = parse_json(call).and_then(|call| calls::run_call(&self.replica, call));
        result.map(format_json).map_err(format_error)
    }

    /// Applies the state that the tabs share.
    pub fn configure(&self, token: &str, is_offline: bool) {
        self.client.set_token(token);
        if self.replica.get_status().is_offline != is_offline {
            self.replica.set_offline(is_offline);
        }
    }
}

impl Engine {
    fn open(settings: Settings) -> Result<Self> {
        let platform = Arc::new(BrowserPlatform::default());
        let transport = Arc::new(XhrTransport::new(&settings.endpoints, platform.clone())?);
        let client = Client::with_platform(transport, &settings.token, platform)
            .with_timeout(Duration::from_millis(settings.timeout_ms.into()));
        let mut options = ReplicaOptions::default();
        options.cache_bytes = settings.cache_bytes.unwrap_or(options.cache_bytes);
        let replica = client.open_replica_in(&settings.volume, Arc::new(OpfsStore), options)?;
        Ok(Self { client, replica })
    }
}
