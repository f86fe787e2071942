//! The tab that made a running call, through `js/engine.js`.

use std::time::Duration;

use lazypage_api::Caller;
use wasm_bindgen::prelude::*;

use crate::coroutine::wait_for_wakeup;

#[wasm_bindgen(raw_module = "../js/engine.js")]
extern "C" {
    #[wasm_bindgen(js_name = reportStored)]
    fn report_stored(call_id: i32);
    #[wasm_bindgen(js_name = reportKeptRefusal)]
    fn report_kept_refusal(call_id: i32);
    #[wasm_bindgen(js_name = hasCallerWaited)]
    fn has_caller_waited(call_id: i32) -> bool;
    #[wasm_bindgen(js_name = hasCallerStopped)]
    fn has_caller_stopped(call_id: i32) -> bool;
    /// The first call asks the tab for a token. Returns whether it has set one, once that is known.
    #[wasm_bindgen(js_name = pollTokenRefresh)]
    fn poll_token_refresh(call_id: i32) -> Option<bool>;
}

pub struct Tab {
    pub call_id: i32,
}

impl Caller for Tab {
    fn report_stored(&self) {
        report_stored(self.call_id);
    }

    fn report_kept_refusal(&self) {
        report_kept_refusal(self.call_id);
    }

    fn has_waited(&self) -> bool {
        has_caller_waited(self.call_id)
    }

    fn has_stopped(&self) -> bool {
        has_caller_stopped(self.call_id)
    }

    fn refresh_token(&self) -> bool {
        loop {
            match poll_token_refresh(self.call_id) {
                Some(is_refreshed) => return is_refreshed,
                None => wait_for_wakeup(Duration::MAX),
            }
        }
    }
}
