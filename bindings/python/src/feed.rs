//! The change feed.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use lazypage_client::admin::feed;
use lazypage_core::VolumeId;
use lazypage_core::locks::Mutex;
use pyo3::{prelude::*, types::PyDict};

use crate::convert::{convert_error, convert_value, run_blocking};

#[pyclass(frozen, get_all, module = "lazypage")]
pub struct FeedCommit {
    volume: String,
    volume_id: String,
    lsn: u64,
    time: SystemTime,
    device: String,
    transaction_id: String,
    events: Vec<&'static str>,
    is_complete: bool,
    restored_lsn: Option<u64>,
    user_version: Option<i32>,
    schema_changes: Py<PyAny>,
    changes: Py<PyAny>,
}

#[pyclass(frozen, get_all, module = "lazypage")]
pub struct RowChange {
    table: String,
    operation: &'static str,
    key: Py<PyDict>,
    rowid: Option<i64>,
    old: Option<Py<PyDict>>,
    new: Option<Py<PyDict>>,
}

#[pyclass(frozen, get_all, module = "lazypage")]
pub struct SchemaChange {
    object_type: String,
    old_name: Option<String>,
    old_sql: Option<String>,
    new_name: Option<String>,
    new_sql: Option<String>,
}

implement_repr!(FeedCommit: volume, lsn, time, device, events, schema_changes, changes);
implement_repr!(RowChange: table, operation, key, old, new);
implement_repr!(SchemaChange: object_type, old_name, old_sql, new_name, new_sql);

fn convert_row(py: Python<'_>, row: &feed::Row) -> PyResult<Py<PyDict>> {
    let values = PyDict::new(py);
    row.iter().try_for_each(|(name, value)| values.set_item(&**name, convert_value(py, value)?))?;
    Ok(values.unbind())
}

fn convert_commit(py: Python<'_>, commit: feed::FeedCommit) -> PyResult<FeedCommit> {
    let (events, restored_lsn) = (commit.list_events(), commit.get_restored_lsn());
    let changes = commit.changes.iter().map(|change| {
        Ok(RowChange {
            table: change.table.to_string(),
            operation: change.operation.as_str(),
            key: convert_row(py, &change.key)?,
            rowid: change.rowid,
            old: change.old.as_ref().map(|row| convert_row(py, row)).transpose()?,
            new: change.new.as_ref().map(|row| convert_row(py, row)).transpose()?,
        })
    });
    let schema_changes = commit.schema_changes.into_iter().map(|change| {
        let (old_name, old_sql) = change.old.map(|old| (old.name, old.sql)).unzip();
        let (new_name, new_sql) = change.new.map(|new| (new.name, new.sql)).unzip();
        SchemaChange { object_type: change.object_type, old_name, old_sql, new_name, new_sql }
    });
    Ok(FeedCommit {
        volume: commit.volume,
        volume_id: commit.volume_id.to_string(),
        lsn: commit.lsn,
        time: UNIX_EPOCH + Duration::from_millis(commit.time_ms),
        device: commit.device,
        transaction_id: commit.transaction_id.to_string(),
        events,
        is_complete: commit.omission.is_none(),
        restored_lsn,
        user_version: commit.user_version,
        schema_changes: Vec::from_iter(schema_changes).into_pyobject(py)?.unbind(),
        changes: changes.collect::<PyResult<Vec<_>>>()?.into_pyobject(py)?.unbind(),
    })
}

fn convert_commits(py: Python<'_>, commits: Vec<feed::FeedCommit>) -> PyResult<Vec<FeedCommit>> {
    commits.into_iter().map(|commit| convert_commit(py, commit)).collect()
}

#[pyclass(frozen, module = "lazypage")]
pub struct VolumeFeed(Mutex<feed::VolumeFeed>);

impl VolumeFeed {
    pub fn new(feed: feed::VolumeFeed) -> Self {
        Self(feed.into())
    }
}

#[pymethods]
impl VolumeFeed {
    #[pyo3(signature = (*, wait=false))]
    fn read_commits(&self, py: Python<'_>, wait: bool) -> PyResult<Vec<FeedCommit>> {
        convert_commits(py, run_blocking(py, || self.0.lock().read_commits(wait))?)
    }
}

#[pyclass(frozen, module = "lazypage")]
pub struct Consumer(Mutex<feed::Consumer>);

impl Consumer {
    pub fn new(consumer: feed::Consumer) -> Self {
        Self(consumer.into())
    }
}

#[pymethods]
impl Consumer {
    fn read_commits(&self, py: Python<'_>) -> PyResult<Vec<FeedCommit>> {
        convert_commits(py, run_blocking(py, || self.0.lock().read_commits())?)
    }

    fn acknowledge_commits(
        &self,
        py: Python<'_>,
        commits: Vec<PyRef<'_, FeedCommit>>,
    ) -> PyResult<()> {
        let positions =
            commits.iter().map(|commit| Ok((commit.volume_id.parse::<VolumeId>()?, commit.lsn)));
        let positions =
            positions.collect::<lazypage_core::Result<Vec<_>>>().map_err(convert_error)?;
        run_blocking(py, || self.0.lock().acknowledge_positions(positions))
    }
}
