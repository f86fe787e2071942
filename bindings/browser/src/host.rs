//! The worker's clocks, randomness and OPFS files, through `js/host.js`.

use std::time::Duration;

use lazypage_client::{DeviceFile, DeviceStore, Platform};
use lazypage_core::{Error, Result, error};
use wasm_bindgen::prelude::*;

use crate::coroutine;

/// Each fallible function throws a string.
#[wasm_bindgen(raw_module = "../js/host.js")]
extern "C" {
    #[wasm_bindgen(js_name = getUnixTimeMs)]
    fn get_unix_time_ms() -> f64;
    #[wasm_bindgen(js_name = getMonotonicTimeMs)]
    fn get_monotonic_time_ms() -> f64;
    #[wasm_bindgen(js_name = fillRandom)]
    fn fill_random(bytes: &mut [u8]);
    #[wasm_bindgen(js_name = reportPanic)]
    pub fn report_panic(message: &str);

    #[wasm_bindgen(catch, js_name = readFile)]
    fn read_file(name: &str, offset: f64, buffer: &mut [u8]) -> Result<(), JsValue>;
    #[wasm_bindgen(catch, js_name = writeFile)]
    fn write_file(name: &str, offset: f64, bytes: &[u8]) -> Result<(), JsValue>;
    #[wasm_bindgen(catch, js_name = getFileLength)]
    fn get_file_length(name: &str) -> Result<f64, JsValue>;
    #[wasm_bindgen(catch, js_name = truncateFile)]
    fn truncate_file(name: &str, length: f64) -> Result<(), JsValue>;
    #[wasm_bindgen(catch, js_name = flushFile)]
    fn flush_file(name: &str) -> Result<(), JsValue>;
}

pub fn get_monotonic_time() -> Duration {
    Duration::from_secs_f64(get_monotonic_time_ms() / 1000.0)
}

/// The browser's clocks and randomness.
pub struct BrowserPlatform;

impl Platform for BrowserPlatform {
    fn get_unix_time_ms(&self) -> u64 {
        get_unix_time_ms() as u64
    }

    fn get_monotonic_time(&self) -> Duration {
        get_monotonic_time()
    }

    fn generate_random_bytes(&self) -> [u8; 16] {
        let mut bytes = [0; 16];
        fill_random(&mut bytes);
        bytes
    }

    fn wait_for_wakeup(&self, timeout: Duration) {
        coroutine::wait_for_wakeup(timeout);
    }

    fn wake_waiters(&self) {
        coroutine::wake_coroutines();
    }
}

/// The files that the worker has opened in advance, since OPFS opens only asynchronously.
pub struct OpfsStore;

impl DeviceStore for OpfsStore {
    fn open_file(&self, name: &str) -> Result<Box<dyn DeviceFile>> {
        Ok(Box::new(OpfsFile(name.to_owned())))
    }

    /// The worker deletes them afterwards, since OPFS does that only asynchronously.
    fn delete_files(&self) -> Result<()> {
        Ok(())
    }
}

struct OpfsFile(String);

impl OpfsFile {
    fn convert_error(&self, cause: JsValue) -> Error {
        error!(Io, "file {}: {}", self.0, cause.as_string().unwrap_or_default())
    }
}

impl DeviceFile for OpfsFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        read_file(&self.0, offset as f64, buffer).map_err(|cause| self.convert_error(cause))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        write_file(&self.0, offset as f64, bytes).map_err(|cause| self.convert_error(cause))
    }

    fn get_length(&self) -> Result<u64> {
        Ok(get_file_length(&self.0).map_err(|cause| self.convert_error(cause))? as u64)
    }

    fn truncate(&self, length: u64) -> Result<()> {
        truncate_file(&self.0, length as f64).map_err(|cause| self.convert_error(cause))
    }

    fn sync(&self) -> Result<()> {
        flush_file(&self.0).map_err(|cause| self.convert_error(cause))
    }
}
