//! The Rust client for Kotlin and Swift, through UniFFI. docs/reference/mobile.md is the manual.
//!
//! Every call blocks, so applications call from a background thread. Threads may share objects.

mod conflicts;
mod connection;
mod types;
mod watch;

use std::{sync::Arc, time::Duration};

use lazypage_client::{
    self as client, ClientConfig, ConnectionOptions, ConnectionSettings, ErrorKind, FileStore,
    Outcome, ReadOptions, ReplicaOptions, UploadProgress, Value, WriteMode, parse_script,
};
use parking_lot::Mutex;

pub use conflicts::*;
pub use connection::*;
pub use types::*;
pub use watch::*;

uniffi::setup_scaffolding!("lazypage");

type Result<T> = std::result::Result<T, LazypageError>;

/// Supplies a new token when the current one has expired. The interrupted call then continues.
#[uniffi::export(with_foreign)]
pub trait TokenProvider: Send + Sync {
    fn fetch_token(&self) -> Result<String>;
}

/// A connection to a cluster, shared by any number of replicas.
#[derive(uniffi::Object)]
pub struct Client(client::Client);

#[uniffi::export]
impl Client {
    /// `config` is the text of a client configuration. A call fails after `timeout_ms` without
    /// progress.
    #[uniffi::constructor(default(timeout_ms = 30000, token_provider = None))]
    pub fn new(
        config: &str,
        timeout_ms: u32,
        token_provider: Option<Arc<dyn TokenProvider>>,
    ) -> Result<Self> {
        let client = client::Client::connect(&ClientConfig::parse_toml(config)?)?;
        let client = client.with_timeout(Duration::from_millis(timeout_ms.into()));
        let Some(provider) = token_provider else { return Ok(Self(client)) };
        Ok(Self(client.with_token_refresher(Arc::new(move || {
            provider.fetch_token().map_err(|cause| {
                client::Error::new(
                    ErrorKind::TokenExpired,
                    format!("the token provider failed: {cause}"),
                )
            })
        }))))
    }

    /// Opens or creates the replica of `volume` in `directory`, without using the network.
    /// `user_version` is the schema version that the application was written for.
    #[uniffi::method(default(cache_bytes = None, user_version = None))]
    pub fn open_replica(
        &self,
        volume: &str,
        directory: &str,
        cache_bytes: Option<u64>,
        user_version: Option<i32>,
    ) -> Result<Replica> {
        let mut options = ReplicaOptions::default();
        options.cache_bytes = cache_bytes.unwrap_or(options.cache_bytes);
        let store = Arc::new(FileStore::open(directory)?);
        let mut settings = ConnectionSettings::default();
        settings.set_user_version(user_version);
        Ok(Replica(self.0.open_replica_in(volume, store, options)?.with_settings(settings)))
    }

    pub fn set_token(&self, token: &str) {
        self.0.set_token(token);
    }

    /// Closes all connections. Call it after a change of network; later calls connect again.
    pub fn disconnect(&self) {
        self.0.disconnect();
    }
}

/// A device's partial copy of one volume. Its directory is locked until it, its connections, its
/// watches and its subscriptions are closed.
#[derive(uniffi::Object)]
pub struct Replica(client::Replica);

#[uniffi::export]
impl Replica {
    /// Uploads the outbox, moves to the latest snapshot and refreshes the working set.
    pub fn sync(&self) -> Result<SyncReport> {
        Ok(self.0.sync()?.into())
    }

    /// Syncs and then reads, in one round trip.
    #[uniffi::method(default(parameters = []))]
    pub fn sync_and_query(&self, sql: &str, parameters: Vec<Value>) -> Result<SyncedQuery> {
        let script = parse_script(sql, &parameters);
        let (report, result) = self.0.sync_and_query(&script, ReadOptions::default())?;
        Ok(SyncedQuery { report: report.into(), result: result?.into() })
    }

    /// Reads the snapshot plus the queued writes, and fetches the missing pages.
    #[uniffi::method(default(parameters = [], confirmed_only = false))]
    pub fn query(
        &self,
        sql: &str,
        parameters: Vec<Value>,
        confirmed_only: bool,
    ) -> Result<QueryResult> {
        let script = parse_script(sql, &parameters);
        Ok(self.0.query_script(&script, ReadOptions { confirmed_only })?.into())
    }

    /// Runs `sql` as one transaction. Returns once it is acknowledged, or queued if offline.
    pub fn execute(
        &self,
        sql: &str,
        parameters: Vec<Value>,
        options: WriteOptions,
    ) -> Result<WriteResult> {
        Ok(self.0.execute(sql, &parameters, &options.try_into()?)?.into())
    }

    /// Like `execute`, for statements that have their own parameters and pass values on.
    pub fn execute_script(
        &self,
        statements: Vec<Statement>,
        options: WriteOptions,
    ) -> Result<WriteResult> {
        Ok(self.0.execute_script(&build_script(statements), &options.try_into()?)?.into())
    }

    /// Puts a write in the outbox without using the network. The next sync sends it.
    pub fn queue_script(
        &self,
        statements: Vec<Statement>,
        options: WriteOptions,
    ) -> Result<WriteResult> {
        let pending = self.0.queue_script(&build_script(statements), &options.try_into()?)?;
        Ok(pending.get_local_result().into())
    }

    /// Creates a connection whose writes use `mode`.
    #[uniffi::method(default(mode = None))]
    pub fn create_connection(&self, mode: Option<WriteMode>) -> Connection {
        let write_options = client::WriteOptions { mode, ..Default::default() };
        let options = ConnectionOptions { write_options, ..Default::default() };
        Connection::new(client::Connection::new(self.0.clone(), options))
    }

    /// Keeps the pages of a query on the device, and current at every sync.
    #[uniffi::method(default(parameters = []))]
    pub fn pin_query(&self, name: &str, sql: &str, parameters: Vec<Value>) -> Result<()> {
        Ok(self.0.pin_query(name, &parse_script(sql, &parameters))?)
    }

    pub fn unpin_query(&self, name: &str) -> Result<()> {
        Ok(self.0.unpin_query(name)?)
    }

    /// Returns the writes that are not known to be committed, in order.
    pub fn list_outbox(&self) -> Vec<OutboxWrite> {
        self.0.list_outbox().into_iter().map(Into::into).collect()
    }

    /// Covers the whole outbox. Another thread may call it during `sync`.
    pub fn get_upload_progress(&self) -> UploadProgress {
        self.0.get_upload_progress()
    }

    /// Returns one conflict per refused write. Later edits of its values are merged into it.
    pub fn list_conflicts(&self) -> Result<Vec<WriteConflict>> {
        Ok(self.0.list_conflicts()?.into_iter().map(Into::into).collect())
    }

    /// Resolves the conflict with `token`, and releases the writes that it blocked. The next sync
    /// sends the result. It is a conflict again if `theirs` has changed meanwhile.
    pub fn resolve_conflict(&self, token: &str, resolution: Resolution) -> Result<()> {
        Ok(self.0.resolve_conflict(&token.parse()?, &resolution.into())?)
    }

    /// Returns the LSN of a committed write, nothing if it is undecided, or throws its refusal.
    pub fn find_outcome(&self, transaction_id: &str) -> Result<Option<u64>> {
        match self.0.find_outcome(transaction_id.parse()?)? {
            Some(Outcome::Committed { snapshot, .. }) => Ok(Some(snapshot.lsn)),
            Some(Outcome::Unchanged { lsn, .. }) => Ok(Some(lsn)),
            Some(Outcome::Refused(error)) => Err(error.into()),
            None => Ok(None),
        }
    }

    /// Queues a refused write again with its expectations. Returns its id, which may be new.
    pub fn retry_write(&self, transaction_id: &str) -> Result<String> {
        Ok(self.0.retry_write(transaction_id.parse()?)?.to_string())
    }

    /// Like `retry_write` without the expectations, so it overwrites what has changed.
    pub fn force_write(&self, transaction_id: &str) -> Result<String> {
        Ok(self.0.force_write(transaction_id.parse()?)?.to_string())
    }

    pub fn discard_write(&self, transaction_id: &str) -> Result<()> {
        Ok(self.0.discard_write(transaction_id.parse()?)?)
    }

    /// While offline, writes are queued and a missing page is `NotResident`. Going offline also
    /// ends the calls that wait for the network, so call it when the application is suspended.
    pub fn set_offline(&self, is_offline: bool) {
        self.0.set_offline(is_offline);
    }

    pub fn get_status(&self) -> ReplicaStatus {
        self.0.get_status().into()
    }

    /// Follows the snapshots after the current one.
    pub fn subscribe(&self) -> Subscription {
        Subscription(Mutex::new(self.0.subscribe()))
    }
}

#[derive(uniffi::Object)]
pub struct Subscription(Mutex<client::Subscription>);

#[uniffi::export]
impl Subscription {
    /// Syncs to the next snapshot, or returns nothing after `timeout_ms`.
    pub fn wait_for_snapshot(&self, timeout_ms: u32) -> Result<Option<SyncReport>> {
        let timeout = Duration::from_millis(timeout_ms.into());
        Ok(self.0.lock().wait_for_snapshot(timeout)?.map(Into::into))
    }
}
