//! The connection to a cluster, shared by any number of replicas.

use std::{
    cell::RefCell,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt};
use lazypage_core::{
    Access, Error, ErrorKind, Result, TransactionId,
    locks::Mutex,
    transport::{CallOptions, FrameStream, Transport},
    wire::{Envelope, Operation, Request, VolumeRef},
};
use lazypage_replica::DeviceStore;

use crate::{Platform, Replica, ReplicaOptions, token::Token};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// On a link with a shorter round trip, the pages follow their rows within milliseconds.
const MIN_SLOW_ROUND_TRIP_TIME: Duration = Duration::from_millis(50);

thread_local! {
    /// The clone whose timeout and refresher apply to this thread's calls: see [`Client::run_as_caller`].
    static CALLING_CLIENT: RefCell<Option<Client>> = const { RefCell::new(None) };
}

/// Returns a new token. It is called on the thread of the call that got `TokenExpired`.
pub type TokenRefresher = Arc<dyn Fn() -> Result<String> + Send + Sync>;

/// Receives the volume, the id and the error of a failed write. It must not call the replica.
pub type RefusalObserver = Arc<dyn Fn(&str, TransactionId, &Error) + Send + Sync>;

/// Runs on the thread that has replaced the token, so it must not call a replica.
pub(crate) type TokenObserver = dyn Fn() + Send + Sync;

/// When a read returns the rows that the server has computed, before their pages have arrived.
///
/// The pages still arrive. Going offline and closing the replica wait for them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum EarlyRows {
    /// A read returns only once it can be repeated offline.
    Never,
    /// If a round trip takes at least 50 ms.
    #[default]
    OnSlowLink,
    /// On any link. It gains nothing on a fast one, and is for tests (journal/decisions/early-rows.md).
    Always,
}

/// A transport and a token. Clones share both.
#[derive(Clone)]
pub struct Client {
    pub(crate) transport: Arc<dyn Transport>,
    pub(crate) platform: Arc<dyn Platform>,
    pub(crate) timeout: Duration,
    early_rows: EarlyRows,
    pub(crate) predicts_reads: bool,
    token: Arc<Mutex<Token>>,
    token_observers: Arc<Mutex<Vec<Weak<TokenObserver>>>>,
    refresher: Option<Arc<Mutex<TokenRefresher>>>,
    pub(crate) refusal_observer: Option<RefusalObserver>,
}

#[cfg(feature = "native")]
impl Client {
    /// Creates a client for the cluster in `config`. Connections are opened when first needed.
    pub fn connect(config: &crate::ClientConfig) -> Result<Self> {
        let transport = lazypage_transport::NativeTransport::new(config)?;
        Ok(Self::new(Arc::new(transport), &config.token))
    }

    /// Creates a client on any transport.
    pub fn new(transport: Arc<dyn Transport>, token: &str) -> Self {
        Self::with_platform(transport, token, Arc::new(crate::SystemPlatform::default()))
    }

    /// Opens or creates the replica of `volume` in `directory`, without using the network.
    pub fn open_replica(
        &self,
        volume: &str,
        directory: impl AsRef<std::path::Path>,
    ) -> Result<Replica> {
        let store = Arc::new(crate::FileStore::open(directory)?);
        self.open_replica_in(volume, store, ReplicaOptions::default())
    }

    /// Returns a handle for calls that need no replica. It shares the token.
    pub fn get_admin(&self) -> crate::admin::Admin {
        crate::admin::Admin::from_client(self)
    }
}

impl Client {
    /// Creates a client on any transport, clocks and randomness.
    pub fn with_platform(
        transport: Arc<dyn Transport>,
        token: &str,
        platform: Arc<dyn Platform>,
    ) -> Self {
        let token = Arc::new(Mutex::new(Token::parse(token)));
        let early_rows = EarlyRows::default();
        Self {
            transport,
            platform,
            timeout: DEFAULT_TIMEOUT,
            early_rows,
            predicts_reads: true,
            token,
            token_observers: Arc::default(),
            refresher: None,
            refusal_observer: None,
        }
    }

    /// Sets how long a call may go without progress before it fails with `Unavailable`. The
    /// default is 30 s.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Sets when a read returns before its pages have arrived.
    pub fn with_early_rows(self, early_rows: EarlyRows) -> Self {
        Self { early_rows, ..self }
    }

    /// Sets whether the read of one row of a list also fetches the pages of its other rows, in
    /// the background. The default is `true`.
    pub fn with_read_prediction(self, predicts_reads: bool) -> Self {
        Self { predicts_reads, ..self }
    }

    /// Returns whether reads use early rows, or `None` if that depends on a link that is unknown.
    pub(crate) fn uses_early_rows(&self) -> Option<bool> {
        match self.early_rows {
            EarlyRows::OnSlowLink => {
                Some(self.transport.get_round_trip_time()? >= MIN_SLOW_ROUND_TRIP_TIME)
            }
            early_rows => Some(early_rows == EarlyRows::Always),
        }
    }

    /// Sets the callback that replaces an expired token. The interrupted call then continues.
    pub fn with_token_refresher(self, refresher: TokenRefresher) -> Self {
        Self { refresher: Some(Arc::new(Mutex::new(refresher))), ..self }
    }

    /// Sets the callback of the syncs whose report no caller receives, such as those of a connection or
    /// a pool. After each one, it gets every failed write that the application has not listed yet.
    pub fn with_refusal_observer(self, observer: RefusalObserver) -> Self {
        Self { refusal_observer: Some(observer), ..self }
    }

    /// Replaces the token of this client, its clones and their replicas.
    pub fn set_token(&self, token: &str) {
        *self.token.lock() = Token::parse(token);
        let observers = self.token_observers.lock().clone();
        observers.iter().filter_map(Weak::upgrade).for_each(|observer| observer());
    }

    /// Calls `observer` after each replacement of the token, until it is dropped.
    #[cfg(feature = "native")]
    pub(crate) fn add_token_observer(&self, observer: &Arc<TokenObserver>) {
        let mut observers = self.token_observers.lock();
        observers.retain(|other| other.strong_count() > 0);
        observers.push(Arc::downgrade(observer));
    }

    /// Closes all connections, for example after a change of network. Calls connect again.
    pub fn disconnect(&self) {
        self.transport.disconnect();
    }

    /// Opens or creates the replica of `volume` in `store`, without using the network.
    pub fn open_replica_in(
        &self,
        volume: &str,
        store: Arc<dyn DeviceStore>,
        options: ReplicaOptions,
    ) -> Result<Replica> {
        Replica::open(self.clone(), volume, store, options)
    }

    /// Runs `call`, in which all clones of this client use this one's timeout and refresher. A replica
    /// has one client, but every wait of a call happens on the caller's thread.
    #[cfg(all(feature = "native", feature = "sql"))]
    pub(crate) fn run_as_caller<T>(&self, call: impl FnOnce() -> T) -> T {
        struct Restoration(Option<Client>);
        impl Drop for Restoration {
            fn drop(&mut self) {
                CALLING_CLIENT.set(self.0.take());
            }
        }
        let _restoration = Restoration(CALLING_CLIENT.replace(Some(self.clone())));
        call()
    }

    /// Applies `read` to the clone that this thread's call belongs to.
    fn read_caller_setting<T>(&self, read: impl Fn(&Client) -> T) -> T {
        let read_caller = |caller: &RefCell<Option<Client>>| {
            caller.borrow().as_ref().filter(|it| Arc::ptr_eq(&it.token, &self.token)).map(&read)
        };
        // A replica can be dropped by the destructor of another thread-local value.
        CALLING_CLIENT.try_with(read_caller).ok().flatten().unwrap_or_else(|| read(self))
    }

    /// Returns the timeout of this thread's call.
    pub(crate) fn get_call_timeout(&self) -> Duration {
        self.read_caller_setting(|client| client.timeout)
    }

    pub(crate) fn get_token(&self) -> Arc<str> {
        self.token.lock().text.clone()
    }

    /// Returns the access level that the token states.
    pub(crate) fn get_access(&self) -> Option<Access> {
        self.token.lock().access
    }

    /// Returns the token with its claims.
    #[cfg(feature = "native")]
    pub(crate) fn get_parsed_token(&self) -> Token {
        self.token.lock().clone()
    }

    /// Replaces `expired`, unless another thread has. Returns `false` if there is no callback.
    pub(crate) fn refresh_token(&self, expired: &str) -> Result<bool> {
        let refresher = self.read_caller_setting(|client| client.refresher.clone());
        let refresher = refresher.as_ref().map(|refresher| refresher.lock());
        if *self.get_token() == *expired {
            let Some(refresher) = refresher else { return Ok(false) };
            self.set_token(&refresher()?);
        }
        Ok(true)
    }

    pub(crate) fn start_call(
        &self,
        volume: VolumeRef,
        operation: Operation,
        is_bulk: bool,
    ) -> FrameStream {
        self.start_call_with(
            volume,
            operation,
            CallOptions { is_bulk, ..CallOptions::new(self.get_call_timeout()) },
        )
    }

    pub(crate) fn start_call_with(
        &self,
        volume: VolumeRef,
        mut operation: Operation,
        options: CallOptions,
    ) -> FrameStream {
        if let Operation::Exchange(exchange) = &mut operation
            && exchange.writes.iter().any(|write| write.reference.created_lsn.is_none())
        {
            exchange.device_time_ms = Some(self.platform.get_unix_time_ms());
        }
        let (token, current_token) = (self.get_token(), self.token.clone());
        let request = Request::Volume { volume, operation };
        let envelope = Envelope { token: token.to_string(), request };
        let stream = self.transport.start_call(envelope, options);
        let convert_error = move |error: Error| match error.kind {
            // A call that was in flight during a refresh needs only to be sent again.
            ErrorKind::TokenExpired if current_token.lock().text != token => {
                Error { kind: ErrorKind::Unavailable, ..error }
            }
            // A replica names only snapshots that it has seen, so the servers have lost this one.
            ErrorKind::SnapshotNotFound => Error { kind: ErrorKind::VolumeRecreated, ..error },
            _ => error,
        };
        stream.map_err(convert_error).boxed()
    }

    pub(crate) fn generate_random_number(&self) -> u64 {
        self.platform.generate_random_number()
    }
}
