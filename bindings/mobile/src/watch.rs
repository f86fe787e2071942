//! Live queries.

use std::time::Duration;

use lazypage_client::{self as client, ReadOptions, Value, parse_script};

use crate::{QueryResult, Replica, Result};

/// A live query. It pins its pages until it is cancelled or destroyed.
#[derive(uniffi::Object)]
pub struct Watch(client::Watch);

#[uniffi::export]
impl Replica {
    /// Watches a query, without using the network.
    #[uniffi::method(default(parameters = [], confirmed_only = false))]
    pub fn watch(&self, sql: &str, parameters: Vec<Value>, confirmed_only: bool) -> Result<Watch> {
        let script = parse_script(sql, &parameters);
        Ok(Watch(self.0.watch_script(&script, ReadOptions { confirmed_only })?))
    }
}

#[uniffi::export]
impl Watch {
    /// Returns the first result, and after that each result that differs from the previous one. Returns
    /// nothing after `timeout_ms`, or once the watch is cancelled. An exception does not end the watch.
    /// While it waits, it uploads the outbox and syncs.
    #[uniffi::method(default(timeout_ms = None))]
    pub fn wait_for_rows(&self, timeout_ms: Option<u32>) -> Result<Option<QueryResult>> {
        let timeout = timeout_ms.map_or(Duration::MAX, |it| Duration::from_millis(it.into()));
        Ok(self.0.wait_for_rows(timeout)?.map(Into::into))
    }

    /// Ends the watch and its waits. It does not block, so any thread may call it.
    pub fn cancel(&self) {
        self.0.close();
    }
}
