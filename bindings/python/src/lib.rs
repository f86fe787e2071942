//! `lazypage._native`: the Rust client for Python. `_native.pyi` documents each method.
//!
//! Every call that may block releases the interpreter lock, and takes its own locks only then.

/// Gives a record the `repr` of a dataclass with these fields.
macro_rules! implement_repr {
    ($class:ident: $($field:ident),+) => {
        #[pymethods]
        impl $class {
            fn __repr__(this: &Bound<'_, Self>) -> PyResult<String> {
                let format_field = |name| PyResult::Ok(format!("{name}={}", this.getattr(name)?.repr()?));
                let fields = [$(format_field(stringify!($field))?),+];
                Ok(format!("{}({})", stringify!($class), fields.join(", ")))
            }
        }
    };
}

mod conflicts;
mod connection;
mod convert;
mod feed;
mod handle;
mod history;
mod pool;
mod refusals;
mod replica;
mod results;
mod source;
mod watch;

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use lazypage_client::{
    ClientConfig, ConnectionSettings, FileStore, ReplicaOptions, admin::ImportKind,
};
use lazypage_core::{PageSize, error};
use pyo3::prelude::*;

use crate::{
    convert::{
        ReadTokens, build_script, build_write_options, convert_error, parse_seconds, run_blocking,
    },
    feed::{Consumer, VolumeFeed},
    history::Commit,
    replica::Replica,
    results::{QueryResult, WriteResult},
    source::ReplicaSource,
};

/// The C library's allocator takes a fifth of a resident query's time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[pyclass(frozen, module = "lazypage")]
struct Client(lazypage_client::Client);

fn load_config(path: Option<PathBuf>, token: Option<String>) -> PyResult<ClientConfig> {
    let config =
        path.map_or_else(ClientConfig::load_from_environment, |it| ClientConfig::load(&it));
    let config = config.map_err(convert_error)?;
    Ok(ClientConfig { token: token.unwrap_or(config.token), ..config })
}

impl Client {
    fn configure(
        client: lazypage_client::Client,
        timeout: f64,
        refresh_token: Option<Py<PyAny>>,
    ) -> PyResult<Self> {
        let client = client.with_timeout(parse_seconds(timeout)?);
        let client = client.with_refusal_observer(Arc::new(refusals::record_refusal));
        let Some(callback) = refresh_token else { return Ok(Self(client)) };
        Ok(Self(client.with_token_refresher(Arc::new(move || {
            Python::attach(|py| callback.call0(py)?.extract::<String>(py))
                .map_err(|cause| error!(TokenExpired, "refresh_token failed: {cause}"))
        }))))
    }
}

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
        let client = lazypage_client::Client::connect(&load_config(config, token)?);
        Self::configure(client.map_err(convert_error)?, timeout, refresh_token)
    }

    #[pyo3(signature = (volume, directory, *, cache_bytes=None, user_version=None))]
    fn open_replica(
        &self,
        py: Python<'_>,
        volume: &str,
        directory: PathBuf,
        cache_bytes: Option<u64>,
        user_version: Option<i32>,
    ) -> PyResult<Replica> {
        let mut options = ReplicaOptions::default();
        options.cache_bytes = cache_bytes.unwrap_or(options.cache_bytes);
        let open_replica =
            || self.0.open_replica_in(volume, Arc::new(FileStore::open(directory)?), options);
        let mut settings = ConnectionSettings::default();
        settings.set_user_version(user_version);
        Ok(Replica::new(ReplicaSource::Owned(
            run_blocking(py, open_replica)?.with_settings(settings),
        )))
    }

    #[pyo3(signature = (volume, sql, parameters=None))]
    fn query_remote(
        &self,
        volume: &str,
        sql: &Bound<'_, PyAny>,
        parameters: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<QueryResult> {
        let (py, script) = (sql.py(), build_script(sql, parameters)?);
        QueryResult::convert(py, run_blocking(py, || self.0.query_remote(volume, &script))?)
    }

    #[pyo3(signature = (volume, sql, parameters=None, *, mode=None, based_on=None, transaction_id=None))]
    fn execute_remote(
        &self,
        volume: &str,
        sql: &Bound<'_, PyAny>,
        parameters: Option<&Bound<'_, PyAny>>,
        mode: Option<&str>,
        based_on: Option<ReadTokens>,
        transaction_id: Option<&str>,
    ) -> PyResult<WriteResult> {
        let (py, script) = (sql.py(), build_script(sql, parameters)?);
        let options = build_write_options(mode, based_on, transaction_id)?;
        let result = run_blocking(py, || self.0.execute_remote(volume, &script, &options))?;
        WriteResult::convert(py, result)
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

    fn delete_volume(&self, py: Python<'_>, volume: &str) -> PyResult<()> {
        run_blocking(py, || self.0.get_admin().delete_volume(volume).map(drop))
    }

    #[pyo3(signature = (path, volume, *, is_new=false))]
    fn import_file(
        &self,
        py: Python<'_>,
        path: PathBuf,
        volume: &str,
        is_new: bool,
    ) -> PyResult<u64> {
        let kind = if is_new { ImportKind::New } else { ImportKind::Undeclared };
        run_blocking(py, || {
            Ok(self.0.get_admin().import_file_resumably(&path, volume, None, kind, |_| {})?.id.lsn)
        })
    }

    #[staticmethod]
    fn close_imported_files() {
        lazypage_client::admin::close_imported_files()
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

    fn find_snapshot(&self, py: Python<'_>, volume: &str, at: SystemTime) -> PyResult<Commit> {
        run_blocking(py, || self.0.get_admin().find_snapshot_by_time(volume, at).map(Commit::from))
    }

    #[pyo3(signature = (volume, snapshot, *, base))]
    fn restore_volume(
        &self,
        py: Python<'_>,
        volume: &str,
        snapshot: u64,
        base: u64,
    ) -> PyResult<u64> {
        run_blocking(py, || self.0.get_admin().restore_volume(volume, snapshot, base, None))
    }

    #[pyo3(signature = (volume, new_volume, *, snapshot=None))]
    fn fork_volume(
        &self,
        py: Python<'_>,
        volume: &str,
        new_volume: &str,
        snapshot: Option<u64>,
    ) -> PyResult<u64> {
        run_blocking(py, || {
            let fork = self.0.get_admin().fork_volume(volume, new_volume, snapshot)?;
            Ok(fork.forked_from.map_or(fork.head.id.lsn, |(_, lsn)| lsn))
        })
    }

    #[pyo3(signature = (volume, since, *, volume_id=None))]
    fn open_feed(
        &self,
        py: Python<'_>,
        volume: &str,
        since: u64,
        volume_id: Option<&str>,
    ) -> PyResult<VolumeFeed> {
        run_blocking(py, || {
            let volume_id = volume_id.map(str::parse).transpose()?;
            self.0.get_admin().resume_feed(volume, volume_id, since).map(VolumeFeed::new)
        })
    }

    #[pyo3(signature = (name, *, retention=None))]
    fn create_consumer(
        &self,
        py: Python<'_>,
        name: &str,
        retention: Option<Duration>,
    ) -> PyResult<()> {
        run_blocking(py, || match retention {
            Some(retention) => self.0.get_admin().create_consumer(name, retention),
            None => self.0.get_admin().ensure_consumer(name),
        })
    }

    fn delete_consumer(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        run_blocking(py, || self.0.get_admin().delete_consumer(name))
    }

    fn open_consumer(&self, name: &str) -> Consumer {
        Consumer::new(self.0.get_admin().open_consumer(name))
    }

    #[pyo3(signature = (volume, retention))]
    fn set_retention(
        &self,
        py: Python<'_>,
        volume: &str,
        retention: Option<Duration>,
    ) -> PyResult<()> {
        run_blocking(py, || self.0.get_admin().set_retention(volume, retention).map(drop))
    }
}

#[pyfunction]
fn get_sqlite_version() -> &'static str {
    lazypage_executor::get_sqlite_version()
}

#[pyfunction]
fn is_placeholder(rowid: i64) -> bool {
    lazypage_core::script::is_placeholder(rowid)
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{
        Client,
        conflicts::{ColumnConflict, RowConflict, WriteConflict},
        connection::{Connection, StatementResult},
        convert::Statement,
        feed::{Consumer, FeedCommit, RowChange, SchemaChange, VolumeFeed},
        get_sqlite_version,
        history::Commit,
        is_placeholder,
        pool::open_pooled_replica,
        replica::{Replica, Subscription, Transaction},
        results::{
            OutboxWrite, QueryResult, ReplicaStatus, SyncReport, UploadProgress, WriteResult,
        },
        watch::Watch,
    };
}
