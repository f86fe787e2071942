//! `lazypage._native`: the Rust client for Python. `_native.pyi` documents each method.
//!
//! Every call that may block releases the interpreter lock, and takes its own locks only then.

mod convert;
mod replica;
mod results;

use std::{path::PathBuf, sync::Arc};

use lazypage_client::{ClientConfig, FileStore, ReplicaOptions, parse_script};
use lazypage_core::{PageSize, error};
use lazypage_script::{Verb, find_verb, may_write};
use pyo3::prelude::*;

use crate::{
    convert::{convert_error, parse_seconds, run_blocking},
    replica::Replica,
};

/// The C library's allocator takes a fifth of a resident query's time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[pyclass(frozen, module = "lazypage")]
struct Client(lazypage_client::Client);

#[pymethods]
impl Client {
    #[new]
    #[pyo3(signature = (config=None, *, token=None, timeout=30.0, refresh_token=None))]
    fn new(
        config: Option<PathBuf>,
        token: Option<String>,
        timeout: f64,
        refresh_token: Option<Py<PyAny>>,
    ) -> PyResult<Self> {
        let config =
            config.map_or_else(ClientConfig::load_from_environment, |it| ClientConfig::load(&it));
        let mut config = config.map_err(convert_error)?;
        config.token = token.unwrap_or(config.token);
        let client = lazypage_client::Client::connect(&config).map_err(convert_error)?;
        let client = client.with_timeout(parse_seconds(timeout)?);
        let Some(callback) = refresh_token else { return Ok(Self(client)) };
        Ok(Self(client.with_token_refresher(Arc::new(move || {
            Python::attach(|py| callback.call0(py)?.extract::<String>(py))
                .map_err(|cause| error!(TokenExpired, "refresh_token failed: {cause}"))
        }))))
    }

    #[pyo3(signature = (volume, directory, *, cache_bytes=None))]
    fn open_replica(
        &self,
        py: Python<'_>,
        volume: &str,
        directory: PathBuf,
        cache_bytes: Option<u64>,
    ) -> PyResult<Replica> {
        let mut options = ReplicaOptions::default();
        options.cache_bytes = cache_bytes.unwrap_or(options.cache_bytes);
        let open_replica =
            || self.0.open_replica_in(volume, Arc::new(FileStore::open(directory)?), options);
        run_blocking(py, open_replica).map(Replica::new)
    }

    fn set_token(&self, token: &str) {
        self.0.set_token(token);
    }

    #[pyo3(signature = (volume, *, page_size=4096))]
    fn create_volume(&self, py: Python<'_>, volume: &str, page_size: u32) -> PyResult<()> {
        run_blocking(py, || {
            self.0.get_admin().create_volume(volume, PageSize::new(page_size)?).map(drop)
        })
    }

    fn import_file(&self, py: Python<'_>, path: PathBuf, volume: &str) -> PyResult<u64> {
        run_blocking(py, || Ok(self.0.get_admin().import_file(&path, volume, |_| {})?.id.lsn))
    }

    #[pyo3(signature = (volume, path, *, snapshot=None))]
    fn export_file(
        &self,
        py: Python<'_>,
        volume: &str,
        path: PathBuf,
        snapshot: Option<u64>,
    ) -> PyResult<u64> {
        run_blocking(py, || {
            Ok(self.0.get_admin().export_file(volume, snapshot, &path, |_| {})?.id.lsn)
        })
    }
}

/// Returns the kind of each statement of `sql`, with its text.
#[pyfunction]
fn classify_statements(sql: &str) -> Vec<(&'static str, String)> {
    let is_savepoint = |sql: &str| {
        let keyword = sql.split(|it: char| !it.is_ascii_alphabetic()).next().unwrap_or("");
        keyword.eq_ignore_ascii_case("SAVEPOINT") || keyword.eq_ignore_ascii_case("RELEASE")
    };
    let classify = |sql: &str| match find_verb(sql) {
        Verb::Begin => "begin",
        Verb::Commit => "commit",
        Verb::Rollback => "rollback",
        Verb::Insert => "insert",
        Verb::UpdateOrDelete => "change",
        Verb::RollbackToSavepoint => "other",
        _ if !may_write(sql) && !is_savepoint(sql) => "read",
        _ => "other",
    };
    parse_script(sql, &[]).statements.into_iter().map(|it| (classify(&it.sql), it.sql)).collect()
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{
        Client, classify_statements,
        convert::Statement,
        replica::{Replica, Subscription, Transaction},
        results::{OutboxWrite, QueryResult, ReadToken, ReplicaStatus, SyncReport, WriteResult},
    };
}
