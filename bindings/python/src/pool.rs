//! The replicas and transports that the connections of one process share.

use std::path::PathBuf;
use std::sync::{Arc, Weak};

use lazypage_client::{
    ClientConfig, PoolOptions, ReplicaLocation, ReplicaOptions, ReplicaPool, Result, Transport,
};
use lazypage_core::locks::Mutex;
use lazypage_transport::NativeTransport;
use pyo3::prelude::*;

use crate::{
    Client,
    convert::{convert_error, run_blocking},
    load_config,
    refusals::record_warning,
    replica::Replica,
    source::ReplicaSource,
};

struct ProcessState {
    process_id: u32,
    pool: ReplicaPool,
    /// Each configuration is without its token.
    transports: Vec<(ClientConfig, Weak<dyn Transport>)>,
}

static STATE: Mutex<Option<ProcessState>> = Mutex::new(None);

/// Returns this process's pool, and its transport for `config`.
fn get_shared_parts(config: &ClientConfig) -> Result<(ReplicaPool, Arc<dyn Transport>)> {
    let (mut state, process_id) = (STATE.lock(), std::process::id());
    // The threads of a parent's state do not exist after a fork, and may have left it locked.
    std::mem::forget(state.take_if(|state| state.process_id != process_id));
    let ProcessState { pool, transports, .. } = state.get_or_insert_with(|| ProcessState {
        process_id,
        pool: ReplicaPool::new(PoolOptions::default()).with_warning_observer(record_warning),
        transports: Vec::new(),
    });
    let key = ClientConfig { token: String::new(), ..config.clone() };
    transports.retain(|(_, transport)| transport.strong_count() > 0);
    let existing = transports.iter().find(|(other, _)| *other == key);
    if let Some(transport) = existing.and_then(|(_, transport)| transport.upgrade()) {
        return Ok((pool.clone(), transport));
    }
    let transport: Arc<dyn Transport> = Arc::new(NativeTransport::new(config)?);
    transports.push((key, Arc::downgrade(&transport)));
    Ok((pool.clone(), transport))
}

#[pyfunction]
#[pyo3(signature = (volume, path, *, is_shared, is_offline, is_root, config, token, timeout, refresh_token, cache_bytes))]
#[allow(clippy::too_many_arguments, reason = "they are keyword arguments")]
pub fn open_pooled_replica(
    py: Python<'_>,
    volume: &str,
    path: PathBuf,
    is_shared: bool,
    is_offline: bool,
    is_root: bool,
    config: Option<PathBuf>,
    token: Option<String>,
    timeout: f64,
    refresh_token: Option<Py<PyAny>>,
    cache_bytes: Option<u64>,
) -> PyResult<Replica> {
    let config = load_config(config, token)?;
    let (pool, transport) = get_shared_parts(&config).map_err(convert_error)?;
    let client = lazypage_client::Client::new(transport, &config.token);
    let Client(client) = Client::configure(client, timeout, refresh_token)?;
    let location = match (is_root, is_shared && !is_offline) {
        (true, _) => ReplicaLocation::Root(path),
        (false, true) => ReplicaLocation::Shared(path),
        (false, false) => ReplicaLocation::Exclusive(path),
    };
    let mut options = ReplicaOptions::default();
    options.cache_bytes = cache_bytes.unwrap_or(options.cache_bytes);
    let pooled = run_blocking(py, || {
        let pooled = pool.open_replica(&client, volume, location, options)?;
        // An offline replica cannot move to an empty slot.
        if is_shared && is_offline {
            pooled.check_outbox_owner()?;
        }
        pooled.acquire_replica()?.set_offline(is_offline);
        Ok(pooled)
    })?;
    Ok(Replica::new(ReplicaSource::Pooled(pooled)))
}
