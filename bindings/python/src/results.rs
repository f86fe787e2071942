//! The immutable records that calls return.

use lazypage_client::json;
use pyo3::{
    prelude::*,
    types::{PyDict, PyList},
};

use crate::convert::{build_exception, convert_json, convert_key, convert_rows};

#[pyclass(frozen, module = "lazypage")]
pub struct QueryResult {
    /// Encoded as text only when it is read, because that costs a tenth of a resident query.
    read_token: lazypage_client::ReadToken,
    #[pyo3(get)]
    columns: Vec<String>,
    #[pyo3(get)]
    rows: Py<PyList>,
    #[pyo3(get)]
    lsn: u64,
    #[pyo3(get)]
    included_write_count: usize,
    #[pyo3(get)]
    missing_write_count: usize,
    #[pyo3(get)]
    assumed_write_count: usize,
    #[pyo3(get)]
    pages_fetched: u64,
    #[pyo3(get)]
    bytes_down: u64,
    #[pyo3(get)]
    round_trips: u64,
}

#[pymethods]
impl QueryResult {
    #[getter]
    fn read_token(&self) -> String {
        self.read_token.to_string()
    }
}

impl QueryResult {
    pub fn convert(py: Python<'_>, result: lazypage_client::QueryResult) -> PyResult<Self> {
        Ok(Self {
            rows: convert_rows(py, &result.rows)?,
            columns: result.rows.columns,
            read_token: result.read_token,
            lsn: result.view.snapshot.id.lsn,
            included_write_count: result.view.included_write_count,
            missing_write_count: result.view.missing_write_count,
            assumed_write_count: result.view.assumed_write_count,
            pages_fetched: result.statistics.pages_fetched,
            bytes_down: result.statistics.bytes_down,
            round_trips: result.statistics.round_trips,
        })
    }
}

#[pyclass(frozen, get_all, module = "lazypage")]
pub struct WriteResult {
    status: &'static str,
    lsn: u64,
    columns: Vec<String>,
    rows: Py<PyList>,
    is_truncated: bool,
    last_insert_rowid: Option<i64>,
    transaction_id: Option<String>,
    is_forced: bool,
    attempt_count: u32,
}

impl WriteResult {
    pub fn convert(py: Python<'_>, result: lazypage_client::WriteResult) -> PyResult<Self> {
        Ok(Self {
            status: json::format_write_status(result.status),
            lsn: result.lsn,
            rows: convert_rows(py, &result.rows)?,
            columns: result.rows.columns,
            is_truncated: result.rows.is_truncated,
            last_insert_rowid: Some(result.rows.last_insert_rowid).filter(|&rowid| rowid != 0),
            transaction_id: result.transaction_id.map(|id| id.to_string()),
            is_forced: result.is_forced,
            attempt_count: result.attempt_count,
        })
    }
}

#[pyclass(frozen, get_all, module = "lazypage")]
pub struct OutboxWrite {
    transaction_id: String,
    state: &'static str,
    error: Option<Py<PyAny>>,
    statements: Vec<String>,
    script: Py<PyAny>,
    changed_rows: Vec<(String, Py<PyDict>)>,
    progress: Py<UploadProgress>,
}

#[pyclass(frozen, get_all, module = "lazypage")]
pub struct UploadProgress {
    sent_bytes: u64,
    total_bytes: u64,
}

impl From<lazypage_client::UploadProgress> for UploadProgress {
    fn from(progress: lazypage_client::UploadProgress) -> Self {
        Self { sent_bytes: progress.sent_bytes, total_bytes: progress.total_bytes }
    }
}

implement_repr!(WriteResult: status, lsn, rows, transaction_id);
implement_repr!(OutboxWrite: transaction_id, state, error, statements, progress);
implement_repr!(UploadProgress: sent_bytes, total_bytes);
implement_repr!(SyncReport: lsn, committed, conflicts, failed_pins, was_reset);
implement_repr!(ReplicaStatus: lsn, queued_write_count, refused_write_count, is_offline);

pub fn convert_writes(
    py: Python<'_>,
    writes: &[lazypage_client::OutboxWrite],
) -> PyResult<Vec<Py<OutboxWrite>>> {
    let convert_write = |write: &lazypage_client::OutboxWrite| {
        let error = write.error.as_ref().map(|error| build_exception(py, error)).transpose()?;
        let statements = write.script.iter().flat_map(|script| &script.statements);
        let script = write.script.as_ref().filter(|_| !write.has_omitted_parameters);
        let convert_row =
            |(table, key): &(String, Vec<_>)| Ok((table.clone(), convert_key(py, key)?));
        let write = OutboxWrite {
            changed_rows: write.changed_rows.iter().map(convert_row).collect::<PyResult<_>>()?,
            transaction_id: write.transaction_id.to_string(),
            state: write.state.as_str(),
            progress: Py::new(py, UploadProgress::from(write.progress))?,
            error: error.map(Bound::unbind),
            statements: statements.map(|statement| statement.sql.clone()).collect(),
            script: convert_json(py, &script.map(json::convert_script).into())?.unbind(),
        };
        Py::new(py, write)
    };
    writes.iter().map(convert_write).collect()
}

#[pyclass(frozen, get_all, module = "lazypage")]
pub struct SyncReport {
    lsn: u64,
    committed: Vec<(String, u64)>,
    forced: Vec<(String, u64)>,
    conflicts: Vec<Py<OutboxWrite>>,
    failed_pins: Vec<(String, String)>,
    was_reset: bool,
    pages_fetched: u64,
    bytes_down: u64,
    round_trips: u64,
}

impl SyncReport {
    pub fn convert(py: Python<'_>, report: lazypage_client::SyncReport) -> PyResult<Self> {
        let failed_pins = report.failed_pins.into_iter();
        Ok(Self {
            lsn: report.snapshot.id.lsn,
            committed: report.committed.iter().map(|(id, it)| (id.to_string(), it.lsn)).collect(),
            forced: report.forced.iter().map(|(id, it)| (id.to_string(), it.lsn)).collect(),
            conflicts: convert_writes(py, &report.refused)?,
            failed_pins: failed_pins.map(|(name, error)| (name, error.to_string())).collect(),
            was_reset: report.was_reset,
            pages_fetched: report.statistics.pages_fetched,
            bytes_down: report.statistics.bytes_down,
            round_trips: report.statistics.round_trips,
        })
    }
}

#[pyclass(frozen, get_all, module = "lazypage")]
pub struct ReplicaStatus {
    lsn: Option<u64>,
    page_count: u32,
    resident_page_count: usize,
    queued_write_count: usize,
    refused_write_count: usize,
    is_offline: bool,
    round_trips: u64,
}

impl From<&lazypage_client::Replica> for ReplicaStatus {
    fn from(replica: &lazypage_client::Replica) -> Self {
        let status = replica.get_status();
        Self {
            lsn: status.snapshot.map(|snapshot| snapshot.id.lsn),
            page_count: status.snapshot.map_or(0, |snapshot| snapshot.page_count),
            resident_page_count: status.resident_page_count,
            queued_write_count: status.queued_write_count,
            refused_write_count: status.refused_write_count,
            is_offline: status.is_offline,
            round_trips: replica.get_statistics().round_trips,
        }
    }
}
