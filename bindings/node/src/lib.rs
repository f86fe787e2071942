//! The native client as a Node.js addon, for `js/node/channel.js` of the npm package.
//!
//! Invariant: no method waits for the network, an fsync or another thread. Each call runs on a thread of
//! a pool, and its reply is a message to the event loop. Only a short read runs on the loop itself.

mod inline_query;
mod open;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use lazypage_api::{Caller, format_error, parse_json, run_remote_call};
use lazypage_client::{Result, TokenRefresher};
use lazypage_core::error;
use napi::Status;
use napi::bindgen_prelude::FnArgs;
use napi::threadsafe_function::{ThreadsafeFunction, ThreadsafeFunctionCallMode};
use napi_derive::napi;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use crate::open::OpenVolume;

/// The C library's allocator takes a seventh of a resident query's time.
#[cfg(feature = "mimalloc")]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A queued call could be the one that the running calls wait for, so this must not be reached.
/// The package limits the calls of each replica to about 100.
const MAX_THREAD_COUNT: usize = 32_768;

/// V8's limit on a string. A longer message would end the process.
const MAX_MESSAGE_BYTES: usize = (1 << 29) - 24;

/// The id of a call, the type of the message, and its JSON text.
type Message = FnArgs<(u32, &'static str, String)>;
/// It does not keep the event loop alive. A call has at most two messages.
type MessageListener = ThreadsafeFunction<Message, (), Message, Status, false, true>;

fn get_thread_pool() -> napi::Result<&'static Runtime> {
    static POOL: OnceLock<std::io::Result<Runtime>> = OnceLock::new();
    let pool = POOL.get_or_init(|| {
        let mut builder = Builder::new_current_thread();
        builder.max_blocking_threads(MAX_THREAD_COUNT).thread_name("lazypage-call").build()
    });
    pool.as_ref().map_err(|cause| napi::Error::from_reason(format!("no thread pool: {cause}")))
}

/// Replaces a `reply` to `request` that is too long for a JavaScript string by an error.
fn limit_reply(reply: Result<String, String>, request: &str) -> Result<String, String> {
    #[derive(serde::Deserialize)]
    struct Request {
        method: String,
    }
    let (Ok(text) | Err(text)) = &reply;
    if text.len() <= MAX_MESSAGE_BYTES {
        return reply;
    }
    let error = error!(
        LimitExceeded,
        "the result has {} bytes as JSON, above the limit of {MAX_MESSAGE_BYTES}",
        text.len()
    );
    let is_query = parse_json::<Request>(request).is_ok_and(|it| it.method == "query");
    Err(format_error(error.with_possible_effect(!is_query)))
}

struct Shared {
    listener: MessageListener,
    /// Present between `open` and `close`.
    volume: Mutex<Option<Arc<OpenVolume>>>,
    /// Ends the running token refresh, with the new token if there is one.
    token_sender: Mutex<Option<SyncSender<Option<String>>>>,
}

impl Shared {
    fn send_message(&self, call_id: u32, message_type: &'static str, text: String) {
        let message = (call_id, message_type, text).into();
        self.listener.call(message, ThreadsafeFunctionCallMode::NonBlocking);
    }

    fn get_volume(&self) -> Result<Arc<OpenVolume>> {
        self.volume.lock().clone().ok_or_else(|| error!(Unavailable, "the replica is closed"))
    }

    /// Returns a refresher that asks the application, and waits for at most `timeout`.
    fn create_token_refresher(self: &Arc<Self>, timeout: Duration) -> TokenRefresher {
        let shared = Arc::downgrade(self);
        Arc::new(move || {
            let (sender, receiver) = mpsc::sync_channel(1);
            if let Some(shared) = shared.upgrade() {
                *shared.token_sender.lock() = Some(sender);
                shared.send_message(0, "tokenRequest", String::new());
            }
            let token = receiver.recv_timeout(timeout).ok().flatten();
            token.ok_or_else(|| error!(TokenExpired, "`refreshToken` has returned no new token"))
        })
    }
}

struct RunningCall {
    shared: Arc<Shared>,
    id: u32,
}

impl Caller for RunningCall {
    fn report_stored(&self) {
        self.shared.send_message(self.id, "stored", String::new());
    }
}

/// One volume, with or without a replica. Each method with a `call_id` ends with a message of the type `result` or `error`.
#[napi]
pub struct NativeVolume(Arc<Shared>);

#[napi]
impl NativeVolume {
    #[napi(constructor)]
    pub fn new(listener: MessageListener) -> Self {
        let (volume, token_sender) = Default::default();
        Self(Arc::new(Shared { listener, volume, token_sender }))
    }

    /// `settings` is the JSON text of [`open::Settings`].
    #[napi(catch_unwind)]
    pub fn open(&self, call_id: u32, settings: String) -> napi::Result<()> {
        self.spawn_call(call_id, move |RunningCall { shared, .. }| {
            let create_refresher = |timeout| shared.create_token_refresher(timeout);
            let volume = OpenVolume::open(&settings, create_refresher).map_err(format_error)?;
            *shared.volume.lock() = Some(Arc::new(volume));
            Ok("null".to_owned())
        })
    }

    /// Starts a call of `lazypage_api`. A write may first send a message of the type `stored`.
    #[napi(catch_unwind)]
    pub fn start_call(&self, call_id: u32, request: String) -> napi::Result<()> {
        self.spawn_call(call_id, move |call| {
            let volume = call.shared.get_volume().map_err(format_error)?;
            let reply =
                volume.get_replica().map_err(format_error)?.dispatcher.run_call(&request, call);
            limit_reply(reply, &request)
        })
    }

    /// Starts a call of SQL without a replica.
    #[napi(catch_unwind)]
    pub fn start_remote_call(&self, call_id: u32, request: String) -> napi::Result<()> {
        self.spawn_call(call_id, move |call| {
            let volume = call.shared.get_volume().map_err(format_error)?;
            run_remote_call(&volume.client, &volume.name, &request)
        })
    }

    /// Closes the replica's files. No call may be running. With `deletion`, the request of
    /// `Dispatcher::delete_replica`, it also deletes them.
    #[napi(catch_unwind)]
    pub fn close(&self, call_id: u32, deletion: Option<String>) -> napi::Result<()> {
        self.spawn_call(call_id, |call| {
            let volume = call.shared.volume.lock().take().and_then(Arc::into_inner);
            let result = match (volume, deletion) {
                (Some(volume), Some(deletion)) => volume.delete_replica(&deletion),
                (None, Some(_)) => Err(error!(ReplicaLocked, "a call is still using the replica")),
                (_, None) => Ok(()),
            };
            result.map(|()| "null".to_owned()).map_err(format_error)
        })
    }

    #[napi(catch_unwind)]
    pub fn set_token(&self, token: String) {
        self.0.get_volume().iter().for_each(|volume| volume.client.set_token(&token));
    }

    /// Answers a message of the type `tokenRequest`.
    #[napi(catch_unwind)]
    pub fn finish_token_refresh(&self, token: Option<String>) {
        if let Some(sender) = self.0.token_sender.lock().take() {
            // The refresh may have timed out.
            _ = sender.try_send(token);
        }
    }

    fn spawn_call(
        &self,
        id: u32,
        run_call: impl FnOnce(&RunningCall) -> Result<String, String> + Send + 'static,
    ) -> napi::Result<()> {
        let call = RunningCall { shared: self.0.clone(), id };
        get_thread_pool()?.spawn_blocking(move || {
            let describe_panic = |_| Err(format_error(error!(Internal, "the call has panicked")));
            match catch_unwind(AssertUnwindSafe(|| run_call(&call))).unwrap_or_else(describe_panic)
            {
                Ok(text) => call.shared.send_message(id, "result", text),
                Err(text) => call.shared.send_message(id, "error", text),
            }
        });
        Ok(())
    }
}

/// Runs when a worker thread is terminated. The last running call then frees the replica's directory.
impl Drop for NativeVolume {
    fn drop(&mut self) {
        self.0.token_sender.lock().take();
        if let (Some(volume), Ok(pool)) = (self.0.volume.lock().take(), get_thread_pool()) {
            pool.spawn_blocking(move || {
                volume.get_replica().iter().for_each(|replica| replica.dispatcher.abort_calls());
            });
        }
    }
}
