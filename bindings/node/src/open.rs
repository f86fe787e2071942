//! Connects to a volume, and opens or deletes its replica.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use lazypage_api::{Dispatcher, HandleSettings, parse_json};
use lazypage_client::{
    Client, ClientConfig, FileStore, Replica, ReplicaOptions, Result, TokenRefresher,
};
use lazypage_core::{bail, error};
use lazypage_transport::NativeTransport;
use parking_lot::Mutex;
use serde::Deserialize;

/// The options of `openReplica` or `connectRemote`.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Settings {
    volume: String,
    config_file: Option<PathBuf>,
    endpoints: Option<Vec<String>>,
    ca: Option<String>,
    token: Option<String>,
    timeout_ms: u32,
    can_refresh_token: bool,
    replica: Option<ReplicaSettings>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct ReplicaSettings {
    directory: PathBuf,
    cache_bytes: Option<u64>,
    is_offline: bool,
    handle_settings: HandleSettings,
}

impl Settings {
    fn load_config(&self) -> Result<ClientConfig> {
        match (&self.config_file, self.endpoints.clone(), self.ca.clone()) {
            (Some(path), None, None) => ClientConfig::load(path),
            (None, None, None) => ClientConfig::load_from_environment(),
            (None, Some(endpoints), Some(ca)) => {
                Ok(ClientConfig { endpoints, ca, ..Default::default() })
            }
            _ => bail!(InvalidArgument, "pass either `configFile`, or `endpoints` and `ca`"),
        }
    }
}

/// Returns the transport for `config`. The replicas of one cluster share its connections.
fn get_transport(config: &ClientConfig) -> Result<Arc<NativeTransport>> {
    static TRANSPORTS: Mutex<BTreeMap<String, Weak<NativeTransport>>> = Mutex::new(BTreeMap::new());
    let key = ClientConfig { token: String::new(), ..config.clone() }.encode_toml()?;
    let mut transports = TRANSPORTS.lock();
    transports.retain(|_, transport| transport.strong_count() > 0);
    if let Some(transport) = transports.get(&key).and_then(Weak::upgrade) {
        return Ok(transport);
    }
    let transport = Arc::new(NativeTransport::new(config)?);
    transports.insert(key, Arc::downgrade(&transport));
    Ok(transport)
}

pub struct OpenVolume {
    pub client: Client,
    pub name: String,
    /// Absent for SQL without a replica.
    replica: Option<OpenReplica>,
}

pub struct OpenReplica {
    pub dispatcher: Dispatcher,
    /// The replica with the application's settings.
    pub handle: Replica,
}

impl OpenReplica {
    fn open(client: &Client, volume: &str, settings: ReplicaSettings) -> Result<Self> {
        let connection_settings = settings.handle_settings.build_settings()?;
        let mut options = ReplicaOptions::default();
        options.cache_bytes = settings.cache_bytes.unwrap_or(options.cache_bytes);
        let store = Arc::new(FileStore::open(&settings.directory)?);
        let replica = client.open_replica_in(volume, store, options)?;
        if settings.is_offline {
            replica.set_offline(true);
        }
        let handle = replica.with_settings(connection_settings);
        Ok(Self { dispatcher: Dispatcher::new(replica), handle })
    }
}

impl OpenVolume {
    /// `settings` is JSON text. `create_refresher` receives the timeout of a refresh.
    pub fn open(
        settings: &str,
        create_refresher: impl FnOnce(Duration) -> TokenRefresher,
    ) -> Result<Self> {
        let settings: Settings = parse_json(settings)?;
        let config = settings.load_config()?;
        let timeout = Duration::from_millis(settings.timeout_ms.into());
        let token = settings.token.as_ref().unwrap_or(&config.token);
        let mut client = Client::new(get_transport(&config)?, token).with_timeout(timeout);
        if settings.can_refresh_token {
            client = client.with_token_refresher(create_refresher(timeout));
        }
        let open_replica = |replica| OpenReplica::open(&client, &settings.volume, replica);
        let replica = settings.replica.map(open_replica).transpose()?;
        Ok(Self { client, name: settings.volume, replica })
    }

    pub fn get_replica(&self) -> Result<&OpenReplica> {
        self.replica.as_ref().ok_or_else(|| error!(InvalidArgument, "the call needs a replica"))
    }

    /// Calls [`Dispatcher::delete_replica`], if there is a replica.
    pub fn delete_replica(self, request: &str) -> Result<()> {
        let Some(OpenReplica { dispatcher, handle }) = self.replica else { return Ok(()) };
        drop(handle);
        dispatcher.delete_replica(request)
    }
}
