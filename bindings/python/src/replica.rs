//! A replica, its interactive transactions and its subscriptions.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use lazypage_client::{
    DeleteOptions, Outcome, ReadOptions, Result, WriteOptions, WriteTransaction, json,
};
use lazypage_core::error;
use lazypage_core::locks::Mutex;
use parking_lot::RwLock;
use pyo3::{
    prelude::*,
    types::{PyList, PyTuple},
};

use crate::{
    conflicts::{ConflictReference, WriteConflict, convert_conflict, extract_resolution},
    convert::{
        ReadTokens, Statement, build_script, build_write_options, convert_json, convert_rows,
        parse_seconds, run_blocking,
    },
    handle::{Close, Handle},
    results::{
        OutboxWrite, QueryResult, ReplicaStatus, SyncReport, UploadProgress, WriteResult,
        convert_writes,
    },
    source::ReplicaSource,
    watch::{Watch, WatchOwner},
};

/// How long `close` waits for the calls of other threads, which no longer use the network.
pub const CLOSE_TIMEOUT: Duration = Duration::from_secs(30);

#[pyclass(frozen, module = "lazypage")]
#[derive(Clone)]
pub struct Replica {
    /// Absent once it is closed.
    replica: Arc<Mutex<Option<ReplicaSource>>>,
    handles: Arc<Mutex<Vec<Weak<dyn Close>>>>,
    /// Each running call holds it for reading.
    running_calls: Arc<RwLock<()>>,
    /// Replaces that of `replica`, which connections with other versions may share.
    pub user_version: Option<i32>,
}

impl Replica {
    pub fn new(replica: ReplicaSource) -> Self {
        let replica = Arc::new(Mutex::new(Some(replica)));
        Self { replica, handles: Arc::default(), running_calls: Arc::default(), user_version: None }
    }

    fn acquire_replica(&self, source: &ReplicaSource) -> Result<lazypage_client::Replica> {
        let replica = source.acquire_replica()?;
        if self.user_version.is_none() {
            return Ok(replica);
        }
        let mut settings = replica.get_settings().clone();
        settings.set_user_version(self.user_version);
        Ok(replica.with_settings(settings))
    }

    pub fn add_handle<T: Send + 'static>(
        &self,
        py: Python<'_>,
        create_value: impl FnOnce(&lazypage_client::Replica) -> Result<T> + Send,
    ) -> PyResult<Arc<Handle<T>>> {
        self.add_source_handle(py, |source| create_value(&self.acquire_replica(source)?))
    }

    pub fn add_source_handle<T: Send + 'static>(
        &self,
        py: Python<'_>,
        create_value: impl FnOnce(&ReplicaSource) -> Result<T> + Send,
    ) -> PyResult<Arc<Handle<T>>> {
        self.run_source_call(py, |source| {
            let handle = Arc::new(Handle::new(create_value(source)?));
            let mut handles = self.handles.lock();
            handles.retain(|other| other.strong_count() > 0);
            handles.push(Arc::downgrade(&handle) as _);
            Ok(handle)
        })
    }

    /// Closes the idle handles. Returns whether no call is running. It does not wait for one, because
    /// that may be waiting for the transaction of another handle.
    fn try_close_handles(&self) -> Result<bool> {
        let mut is_idle = self.running_calls.try_write().is_some();
        let handles = self.handles.lock().clone();
        for handle in handles.iter().filter_map(Weak::upgrade) {
            is_idle &= handle.try_close()?;
        }
        Ok(is_idle)
    }

    /// Closes every handle, and returns the last reference, offline. Returns `None` if it was closed.
    fn take_source(&self) -> Result<Option<ReplicaSource>> {
        let Some(source) = self.replica.lock().take() else { return Ok(None) };
        if let Some(replica) = source.find_open_replica() {
            replica.wait_for_own_writes();
            replica.set_offline(true);
        }
        let deadline = Instant::now() + CLOSE_TIMEOUT;
        while !self.try_close_handles()? {
            if Instant::now() > deadline {
                return Err(error!(
                    Unavailable,
                    "another call keeps the replica's directory locked"
                ));
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(Some(source))
    }

    fn run_call<T: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&lazypage_client::Replica) -> Result<T> + Send,
    ) -> PyResult<T> {
        self.run_source_call(py, |source| call(&self.acquire_replica(source)?))
    }

    fn run_source_call<T: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&ReplicaSource) -> Result<T> + Send,
    ) -> PyResult<T> {
        run_blocking(py, || {
            let _call = self.running_calls.read_recursive();
            let replica = self.replica.lock().clone();
            call(&replica.ok_or_else(describe_closed)?)
        })
    }
}

#[pymethods]
impl Replica {
    #[pyo3(name = "_with_user_version")]
    fn with_user_version(&self, user_version: i32) -> Self {
        Self { user_version: Some(user_version), ..self.clone() }
    }

    fn sync(&self, py: Python<'_>) -> PyResult<SyncReport> {
        SyncReport::convert(py, self.run_call(py, |replica| replica.sync())?)
    }

    #[pyo3(signature = (sql, parameters=None))]
    fn sync_and_query(
        &self,
        sql: &Bound<'_, PyAny>,
        parameters: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<(SyncReport, QueryResult)> {
        let (py, script) = (sql.py(), build_script(sql, parameters)?);
        let (report, result) = self.run_call(py, |replica| {
            let (report, result) = replica.sync_and_query(&script, ReadOptions::default())?;
            Ok((report, result?))
        })?;
        Ok((SyncReport::convert(py, report)?, QueryResult::convert(py, result)?))
    }

    #[pyo3(signature = (sql, parameters=None, *, confirmed_only=false))]
    fn query(
        &self,
        sql: &Bound<'_, PyAny>,
        parameters: Option<&Bound<'_, PyAny>>,
        confirmed_only: bool,
    ) -> PyResult<QueryResult> {
        let (py, script) = (sql.py(), build_script(sql, parameters)?);
        let options = ReadOptions { confirmed_only };
        QueryResult::convert(py, self.run_call(py, |it| it.query_script(&script, options))?)
    }

    #[pyo3(signature = (sql, parameters=None, *, mode=None, based_on=None, transaction_id=None, retry=false, background=false))]
    #[allow(clippy::too_many_arguments, reason = "they are keyword arguments")]
    fn execute(
        &self,
        sql: &Bound<'_, PyAny>,
        parameters: Option<&Bound<'_, PyAny>>,
        mode: Option<&str>,
        based_on: Option<ReadTokens>,
        transaction_id: Option<&str>,
        retry: bool,
        background: bool,
    ) -> PyResult<WriteResult> {
        let (py, script) = (sql.py(), build_script(sql, parameters)?);
        let options = WriteOptions {
            retry,
            is_background: background,
            ..build_write_options(mode, based_on, transaction_id)?
        };
        WriteResult::convert(py, self.run_call(py, |it| it.execute_script(&script, &options))?)
    }

    #[pyo3(signature = (sql, parameters=None, *, mode=None, based_on=None, transaction_id=None, background=false))]
    fn queue_script(
        &self,
        sql: &Bound<'_, PyAny>,
        parameters: Option<&Bound<'_, PyAny>>,
        mode: Option<&str>,
        based_on: Option<ReadTokens>,
        transaction_id: Option<&str>,
        background: bool,
    ) -> PyResult<WriteResult> {
        let (py, script) = (sql.py(), build_script(sql, parameters)?);
        let options = WriteOptions {
            is_background: background,
            ..build_write_options(mode, based_on, transaction_id)?
        };
        let result =
            self.run_call(py, |it| Ok(it.queue_script(&script, &options)?.get_local_result()))?;
        WriteResult::convert(py, result)
    }

    #[pyo3(signature = (*, mode=None, based_on=None, transaction_id=None))]
    fn begin_write(
        &self,
        py: Python<'_>,
        mode: Option<&str>,
        based_on: Option<ReadTokens>,
        transaction_id: Option<&str>,
    ) -> PyResult<Transaction> {
        let options = build_write_options(mode, based_on, transaction_id)?;
        self.add_handle(py, |replica| replica.begin_write(&options)).map(Transaction)
    }

    #[pyo3(signature = (name, sql, parameters=None))]
    fn pin_query(
        &self,
        name: &str,
        sql: &Bound<'_, PyAny>,
        parameters: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<()> {
        let script = build_script(sql, parameters)?;
        self.run_call(sql.py(), |replica| replica.pin_query(name, &script))
    }

    fn unpin_query(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        self.run_call(py, |replica| replica.unpin_query(name))
    }

    fn list_outbox(&self, py: Python<'_>) -> PyResult<Vec<Py<OutboxWrite>>> {
        convert_writes(py, &self.run_call(py, |replica| Ok(replica.list_outbox()))?)
    }

    fn read_write_script(&self, py: Python<'_>, transaction_id: &str) -> PyResult<Py<PyAny>> {
        let script = self.run_call(py, |it| it.read_write_script(transaction_id.parse()?))?;
        Ok(convert_json(py, &script.as_ref().map(json::convert_script).into())?.unbind())
    }

    fn get_upload_progress(&self, py: Python<'_>) -> PyResult<UploadProgress> {
        self.run_call(py, |replica| Ok(replica.get_upload_progress().into()))
    }

    fn list_conflicts(&self, py: Python<'_>) -> PyResult<Vec<WriteConflict>> {
        let conflicts = self.run_call(py, lazypage_client::Replica::list_conflicts)?;
        conflicts.into_iter().map(|conflict| convert_conflict(py, conflict)).collect()
    }

    fn resolve_conflict(
        &self,
        conflict: ConflictReference,
        resolution: &Bound<'_, PyAny>,
    ) -> PyResult<()> {
        let (py, resolution) = (resolution.py(), extract_resolution(resolution)?);
        self.run_call(py, |it| it.resolve_conflict(&conflict.get_token().parse()?, &resolution))
    }

    fn find_outcome(&self, py: Python<'_>, transaction_id: &str) -> PyResult<Option<u64>> {
        self.run_call(py, |replica| match replica.find_outcome(transaction_id.parse()?)? {
            Some(Outcome::Committed { snapshot, .. }) => Ok(Some(snapshot.lsn)),
            Some(Outcome::Unchanged { lsn, .. }) => Ok(Some(lsn)),
            Some(Outcome::Refused(error)) => Err(error),
            None => Ok(None),
        })
    }

    fn retry_write(&self, py: Python<'_>, transaction_id: &str) -> PyResult<String> {
        self.run_call(py, |replica| Ok(replica.retry_write(transaction_id.parse()?)?.to_string()))
    }

    fn force_write(&self, py: Python<'_>, transaction_id: &str) -> PyResult<String> {
        self.run_call(py, |replica| Ok(replica.force_write(transaction_id.parse()?)?.to_string()))
    }

    fn discard_write(&self, py: Python<'_>, transaction_id: &str) -> PyResult<()> {
        self.run_call(py, |replica| replica.discard_write(transaction_id.parse()?))
    }

    #[pyo3(signature = (sql, parameters=None, *, confirmed_only=false))]
    fn watch(
        &self,
        sql: &Bound<'_, PyAny>,
        parameters: Option<&Bound<'_, PyAny>>,
        confirmed_only: bool,
    ) -> PyResult<Watch> {
        let (script, options) = (build_script(sql, parameters)?, ReadOptions { confirmed_only });
        self.add_handle(sql.py(), |it| it.watch_script(&script, options).map(WatchOwner::new))
            .map(Watch)
    }

    fn subscribe(&self, py: Python<'_>) -> PyResult<Subscription> {
        self.add_handle(py, |replica| Ok(replica.subscribe())).map(Subscription)
    }

    fn set_offline(&self, py: Python<'_>, is_offline: bool) -> PyResult<()> {
        self.run_call(py, |replica| {
            replica.set_offline(is_offline);
            Ok(())
        })
    }

    fn get_status(&self, py: Python<'_>) -> PyResult<ReplicaStatus> {
        self.run_call(py, |replica| Ok(replica.into()))
    }

    #[pyo3(signature = (on_progress=None))]
    fn download_volume(&self, py: Python<'_>, on_progress: Option<Py<PyAny>>) -> PyResult<()> {
        let mut callback_result = Ok(());
        let report_progress = |done_count, page_count| {
            callback_result = Python::attach(|py| {
                py.check_signals()?;
                on_progress
                    .iter()
                    .try_for_each(|it| it.call1(py, (done_count, page_count)).map(drop))
            });
            callback_result.is_ok()
        };
        self.run_call(py, |replica| replica.download_volume(report_progress))?;
        callback_result
    }

    fn revalidate_cache(&self, py: Python<'_>) -> PyResult<()> {
        self.run_call(py, lazypage_client::Replica::revalidate_cache)
    }

    #[getter]
    fn is_closed(&self) -> bool {
        self.replica.lock().is_none()
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        run_blocking(py, || {
            self.take_source().map(|source| source.into_iter().for_each(ReplicaSource::close))
        })
    }

    #[pyo3(signature = (*, discard_writes=false))]
    fn delete(&self, py: Python<'_>, discard_writes: bool) -> PyResult<()> {
        let options = DeleteOptions { discards_writes: discard_writes };
        let is_offline = self.run_call(py, |replica| {
            replica.check_deletable(options).map(|()| replica.get_status().is_offline)
        })?;
        run_blocking(py, || {
            self.take_source()?.ok_or_else(describe_closed)?.delete(is_offline, options)
        })
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, _exception: &Bound<'_, PyTuple>) -> PyResult<()> {
        self.close(_exception.py())
    }
}

#[pyclass(frozen, module = "lazypage")]
pub struct Transaction(Arc<Handle<WriteTransaction>>);

pub fn describe_closed() -> lazypage_client::Error {
    error!(InvalidArgument, "the replica is closed")
}

fn describe_ended() -> lazypage_client::Error {
    error!(InvalidArgument, "the transaction has ended")
}

#[pymethods]
impl Transaction {
    fn execute(
        &self,
        py: Python<'_>,
        statement: &Statement,
    ) -> PyResult<(Vec<String>, Py<PyList>, u64)> {
        let (rows, changed_row_count) = run_blocking(py, || {
            self.0.access_slot(|transaction| {
                let transaction = transaction.as_mut().ok_or_else(describe_ended)?;
                let rows = transaction.run_statement(&statement.0, &[])?;
                Ok((rows, transaction.get_changed_row_count()))
            })
        })?;
        let row_list = convert_rows(py, &rows)?;
        Ok((rows.columns, row_list, changed_row_count))
    }

    fn commit(&self, py: Python<'_>) -> PyResult<WriteResult> {
        WriteResult::convert(
            py,
            run_blocking(py, || {
                self.0.access_slot(|slot| slot.take().ok_or_else(describe_ended)?.commit())
            })?,
        )
    }

    fn rollback(&self, py: Python<'_>) -> PyResult<()> {
        run_blocking(py, || self.0.close())
    }
}

#[pyclass(frozen, module = "lazypage")]
pub struct Subscription(Arc<Handle<lazypage_client::Subscription>>);

#[pymethods]
impl Subscription {
    fn wait_for_snapshot(&self, py: Python<'_>, timeout: f64) -> PyResult<Option<SyncReport>> {
        let timeout = parse_seconds(timeout)?;
        let report = run_blocking(py, || {
            self.0.access_slot(|slot| {
                slot.as_mut().ok_or_else(describe_closed)?.wait_for_snapshot(timeout)
            })
        })?;
        report.map(|report| SyncReport::convert(py, report)).transpose()
    }
}
