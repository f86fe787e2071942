//! The replicas that this process has open.
//!
//! All connections to one directory share one [`Replica`], which the last of them closes. Another
//! process gets `ReplicaLocked`.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use lazypage_client::{Client, ClientConfig, FileStore, Replica, ReplicaOptions, SyncReport};
use lazypage_core::{Result, bail, error, locks::Mutex};
use lazypage_vfs::OpenRequest;

use crate::connection::ConnectionState;
use crate::write_lock::WriteLock;

/// By the address of SQLite's file name, which identifies an open database.
static OPEN_FILES: Mutex<BTreeMap<usize, OpenFile>> = Mutex::new(BTreeMap::new());

pub type OpenFile = (Arc<SharedReplica>, Arc<ConnectionState>);

pub struct SharedReplica {
    pub replica: Replica,
    volume: String,
    directory: PathBuf,
    cache_bytes: u64,
    pub write_lock: Arc<WriteLock>,
    /// How often the snapshot has proved stale or expired.
    sync_request_count: AtomicU64,
    /// The value of `sync_request_count` at the start of the latest sync that has succeeded.
    served_request_count: AtomicU64,
}

impl SharedReplica {
    /// Makes each later transaction sync, until one sync has succeeded.
    pub fn request_sync(&self) {
        self.sync_request_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn needs_sync(&self) -> bool {
        self.served_request_count.load(Ordering::Relaxed)
            < self.sync_request_count.load(Ordering::Relaxed)
    }

    fn serve_sync_requests<T>(&self, run_sync: impl FnOnce() -> Result<T>) -> Result<T> {
        let request_count = self.sync_request_count.load(Ordering::Relaxed);
        run_sync()
            .inspect(|_| _ = self.served_request_count.fetch_max(request_count, Ordering::Relaxed))
    }

    pub fn sync(&self) -> Result<SyncReport> {
        self.serve_sync_requests(|| self.replica.sync())
    }

    /// Syncs unless the replica is offline. No caller receives the report, so a refusal in it goes on
    /// blocking the writes that depend on it.
    pub fn sync_implicitly(&self) -> Result<()> {
        if !self.replica.get_status().is_offline {
            self.serve_sync_requests(|| self.replica.sync_before_write(&[]))?;
        }
        Ok(())
    }

    /// Applies the URI parameter `offline` of a new connection. Fails if that connection, or one of
    /// `others`, would then not have the state that its URI states.
    fn apply_offline_parameter(
        &self,
        parameter: Option<bool>,
        others: &[&ConnectionState],
    ) -> Result<()> {
        let is_offline = parameter.unwrap_or(false);
        if self.replica.get_status().is_offline == is_offline {
            return Ok(());
        }
        if others.iter().any(|other| other.is_opened_offline != is_offline) {
            bail!(
                InvalidArgument,
                "the connections of a replica share the parameter `offline`, and an open one has offline={}",
                u8::from(!is_offline)
            );
        }
        // Without the parameter, an earlier `lazypage_set_offline` stays in effect.
        parameter.inspect(|&is_offline| self.replica.set_offline(is_offline));
        Ok(())
    }
}

/// One open database's share of a replica.
pub struct Registration {
    pub name_address: usize,
    pub connection: Arc<ConnectionState>,
    /// Present until the registration is dropped.
    shared: Option<Arc<SharedReplica>>,
}

impl Registration {
    /// Opens the replica that `request` names, or shares it if it is open.
    pub fn open(request: &OpenRequest<'_>) -> Result<Self> {
        let volume = request.get_name();
        let Some(directory) = request.get_parameter(c"replica").filter(|path| !path.is_empty())
        else {
            bail!(InvalidArgument, "the URI of {volume:?} needs the parameter `replica=DIRECTORY`");
        };
        let user_version = parse_integer_parameter(request, c"user_version")?;
        let cache_bytes = parse_integer_parameter(request, c"cache_bytes")?;
        let is_offline =
            request.get_parameter(c"offline").map(|text| parse_boolean(&text)).transpose()?;
        let mut open_files = OPEN_FILES.lock();
        let existing_directory = std::fs::canonicalize(&directory).ok();
        let shared = match open_files
            .values()
            .map(|(shared, _)| shared)
            .find(|shared| Some(&shared.directory) == existing_directory.as_ref())
        {
            Some(shared) if shared.volume == volume => shared.clone(),
            Some(shared) => bail!(
                InvalidArgument,
                "{directory} is a replica of {:?}, not {volume:?}",
                shared.volume
            ),
            None => {
                let mut options = ReplicaOptions::default();
                options.cache_bytes = cache_bytes.unwrap_or(options.cache_bytes);
                let (client, cache_bytes) = (connect_client(request)?, options.cache_bytes);
                let store = Arc::new(FileStore::open(&directory)?);
                let replica = client.open_replica_in(&volume, store, options)?;
                let directory = std::fs::canonicalize(directory)?;
                let (write_lock, sync_request_count, served_request_count) = Default::default();
                Arc::new(SharedReplica {
                    replica,
                    volume,
                    directory,
                    cache_bytes,
                    write_lock,
                    sync_request_count,
                    served_request_count,
                })
            }
        };
        if let Some(cache_bytes) = cache_bytes.filter(|&bytes| bytes != shared.cache_bytes) {
            bail!(
                InvalidArgument,
                "cache_bytes is {cache_bytes}, but the replica is already open with cache_bytes={}",
                shared.cache_bytes
            );
        }
        let name_address = request.get_name_address();
        let others = open_files.values().filter(|(other, _)| Arc::ptr_eq(other, &shared));
        shared.apply_offline_parameter(is_offline, &Vec::from_iter(others.map(|it| &*it.1)))?;
        let connection = Arc::new(ConnectionState::new(user_version, is_offline == Some(true)));
        open_files.insert(name_address, (shared.clone(), connection.clone()));
        Ok(Self { name_address, connection, shared: Some(shared) })
    }

    pub fn get_shared(&self) -> &SharedReplica {
        self.shared.as_ref().expect("a registration has its replica")
    }
}

impl Drop for Registration {
    /// Closes the replica under the lock, so that a concurrent open does not find it still locked.
    fn drop(&mut self) {
        let mut open_files = OPEN_FILES.lock();
        open_files.remove(&self.name_address);
        self.shared = None;
    }
}

/// Returns the volume behind the file name that `sqlite3_db_filename` returned.
pub fn find_open_file(name_address: usize) -> Result<OpenFile> {
    (OPEN_FILES.lock().get(&name_address).cloned())
        .ok_or_else(|| error!(InvalidArgument, "the main database is not opened with vfs=lazypage"))
}

fn parse_integer_parameter<T: FromStr>(
    request: &OpenRequest<'_>,
    name: &CStr,
) -> Result<Option<T>> {
    let Some(text) = request.get_parameter(name) else { return Ok(None) };
    let name = name.to_string_lossy();
    let value = text.parse();
    value
        .map(Some)
        .map_err(|_| error!(InvalidArgument, "{name} {text:?} is not an integer in its range"))
}

fn connect_client(request: &OpenRequest<'_>) -> Result<Client> {
    let config = match request.get_parameter(c"config") {
        Some(path) => ClientConfig::load(path.as_ref())?,
        None => ClientConfig::load_from_environment()?,
    };
    let client = Client::connect(&config)?;
    let Some(timeout) = request.get_parameter(c"timeout") else { return Ok(client) };
    let timeout = humantime::parse_duration(&timeout)
        .map_err(|cause| error!(InvalidArgument, "invalid timeout {timeout:?}: {cause}"))?;
    Ok(client.with_timeout(timeout))
}

/// Parses the value of a flag such as `offline`. better-sqlite3 binds every number as a REAL.
pub fn parse_boolean(text: &str) -> Result<bool> {
    match text.to_ascii_lowercase().as_str() {
        "1" | "1.0" | "true" | "yes" | "on" => Ok(true),
        "0" | "0.0" | "false" | "no" | "off" => Ok(false),
        _ => bail!(InvalidArgument, "{text:?} is not a boolean; use 1 or 0"),
    }
}
