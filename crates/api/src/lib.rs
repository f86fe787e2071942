//! A replica's calls as JSON messages. The browser and Node.js bindings only carry these messages.
//!
//! A request is an object with a `method`: `calls.rs` lists them. A result or an error has the form of
//! [`lazypage_client::json`]. An integer beyond 2^53 is `{"$bigint": "digits"}` in both directions.
//!
//! Each call blocks, and any number may run at once, on threads or as coroutines. The dispatcher holds
//! no lock while a call waits.
#![warn(missing_docs)]

mod big_integers;
mod calls;
mod followers;
#[cfg(feature = "native")]
mod remote;
mod source;
mod transaction;
mod write;

use lazypage_client::{DeleteOptions, Replica, json};
use lazypage_core::{Error, Result, error};
use serde_json::Value as Json;

pub use crate::big_integers::MAX_SAFE_INTEGER;
use crate::big_integers::{unwrap_big_integers, wrap_big_integers};
pub use crate::calls::HandleSettings;
use crate::followers::Followers;
#[cfg(feature = "native")]
pub use crate::remote::run_remote_call;
use crate::transaction::Transactions;
use crate::write::KeptRefusals;

/// The application that has made a running call. The defaults suit one that ends only with its replica.
pub trait Caller {
    /// Reports that the write is in the outbox, so that the next one may start.
    fn report_stored(&self);

    /// Returns whether the call has waited since it arrived, so that the application may have ended.
    fn has_waited(&self) -> bool {
        false
    }

    /// Reports that the application must send the call again, to take its refusal out of the outbox.
    /// It follows only [`Self::has_waited`].
    fn report_kept_refusal(&self) {}

    /// Returns whether the application is known to have ended or to be suspended.
    fn has_stopped(&self) -> bool {
        false
    }

    /// Asks for a new token, if the client has no refresher. Returns whether the token was replaced.
    fn refresh_token(&self) -> bool {
        false
    }
}

#[derive(serde::Deserialize)]
#[serde(rename_all = "camelCase")]
struct Deletion {
    discard_writes: bool,
    /// The application's own offline switch.
    is_offline: bool,
}

/// Runs the calls of one replica, and keeps the state that spans several of them.
pub struct Dispatcher {
    transactions: Transactions,
    kept_refusals: KeptRefusals,
    followers: Followers,
    replica: Replica,
}

impl Dispatcher {
    /// Dropping the dispatcher rolls its transactions back, and releases `replica`.
    pub fn new(replica: Replica) -> Self {
        let (transactions, kept_refusals, followers) = Default::default();
        Self { transactions, kept_refusals, followers, replica }
    }

    /// Returns the replica, with the default settings.
    pub fn get_replica(&self) -> &Replica {
        &self.replica
    }

    /// Runs the call with the JSON text `request`. Returns the JSON text of its result or its error.
    pub fn run_call(&self, request: &str, caller: &dyn Caller) -> Result<String, String> {
        let result = parse_json(request).and_then(|request| self.run_request(request, caller));
        result.map(format_json).map_err(format_error)
    }

    /// Makes the running calls stop waiting, for an application that has ended without closing the replica.
    pub fn abort_calls(&self) {
        self.followers.close_stream();
        self.replica.set_offline(true);
    }

    /// Releases the replica's leases, and deletes its files. `request` is JSON text with `discardWrites` and
    /// `isOffline`. The caller must have ended all calls, which it does by going offline.
    pub fn delete_replica(self, request: &str) -> Result<()> {
        let (Deletion { discard_writes, is_offline }, replica) =
            (parse_json(request)?, self.replica.clone());
        drop(self);
        replica.set_offline(is_offline);
        replica.delete(DeleteOptions { discards_writes: discard_writes })
    }

    /// Returns the result of the method `getStatus`, without waiting for the network.
    pub fn describe_status(&self) -> Json {
        let mut status = json::describe_status(&self.replica);
        let (version, refused_count) =
            (self.replica.get_data_version(), &status["refused_write_count"]);
        status["data_version"] = format!("{version}/{refused_count}").into();
        status
    }
}

/// Parses a message from the application.
pub fn parse_json<T: serde::de::DeserializeOwned>(text: &str) -> Result<T> {
    let parsed = serde_json::from_str(text).and_then(|mut json| {
        unwrap_big_integers(&mut json);
        serde_json::from_value(json)
    });
    parsed.map_err(|cause| error!(InvalidArgument, "{cause}"))
}

/// Returns the text of a message to the application.
pub fn format_json(mut json: Json) -> String {
    wrap_big_integers(&mut json);
    json.to_string()
}

/// Returns the message for `error`.
pub fn format_error(error: Error) -> String {
    format_json(json::convert_error(&error))
}
