//! A live query.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pyo3::{prelude::*, types::PyTuple};

use crate::{
    convert::{parse_seconds, run_blocking},
    handle::{Close, Handle},
    results::QueryResult,
};

/// A wait checks this often for signals, and whether another thread has closed the watch or its replica.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[pyclass(frozen, module = "lazypage")]
pub struct Watch(pub Arc<Handle<lazypage_client::Watch>>);

#[pymethods]
impl Watch {
    #[pyo3(signature = (timeout=None))]
    fn wait_for_rows(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<Option<QueryResult>> {
        let timeout = timeout.map_or(Ok(Duration::MAX), parse_seconds)?;
        let start_time = Instant::now();
        loop {
            let remaining = timeout.saturating_sub(start_time.elapsed());
            let wait =
                |watch: &lazypage_client::Watch| watch.wait_for_rows(remaining.min(CHECK_INTERVAL));
            match run_blocking(py, || {
                self.0.access_slot(|slot| slot.as_ref().map(wait).transpose())
            })? {
                Some(Some(result)) => return QueryResult::convert(py, result).map(Some),
                Some(None) if remaining > CHECK_INTERVAL => py.check_signals()?,
                _ => return Ok(None),
            }
        }
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        // The first call keeps a waiting thread from starting its next interval.
        run_blocking(py, || self.0.try_close().and_then(|_| self.0.close()))
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__(&self, py: Python<'_>) -> PyResult<Option<QueryResult>> {
        self.wait_for_rows(py, None)
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, _exception: &Bound<'_, PyTuple>) -> PyResult<()> {
        self.close(_exception.py())
    }
}
