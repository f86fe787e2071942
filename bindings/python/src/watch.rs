//! A live query.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pyo3::{prelude::*, types::PyTuple};

use crate::{
    convert::{parse_seconds, run_blocking},
    handle::Handle,
    replica::CLOSE_TIMEOUT,
    results::QueryResult,
};

/// A wait of the main thread checks for signals this often.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Each waiting thread has a further reference. Dropping this one ends their waits.
pub struct WatchOwner {
    watch: Arc<lazypage_client::Watch>,
    process_id: u32,
}

impl WatchOwner {
    pub fn new(watch: lazypage_client::Watch) -> Self {
        Self { watch: watch.into(), process_id: std::process::id() }
    }
}

impl Drop for WatchOwner {
    fn drop(&mut self) {
        // A forked child has the references, but not their threads.
        if std::process::id() != self.process_id {
            return;
        }
        self.watch.close();
        // The references keep the replica's directory locked.
        let deadline = Instant::now() + CLOSE_TIMEOUT;
        while Arc::strong_count(&self.watch) > 1 && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

#[pyclass(frozen, module = "lazypage")]
pub struct Watch(pub Arc<Handle<WatchOwner>>);

fn is_main_thread(py: Python<'_>) -> PyResult<bool> {
    let threading = py.import("threading")?;
    Ok(threading.call_method0("current_thread")?.is(threading.call_method0("main_thread")?))
}

#[pymethods]
impl Watch {
    #[pyo3(signature = (timeout=None))]
    fn wait_for_rows(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<Option<QueryResult>> {
        let timeout = timeout.map_or(Ok(Duration::MAX), parse_seconds)?;
        let interval = if is_main_thread(py)? { SIGNAL_CHECK_INTERVAL } else { Duration::MAX };
        let start_time = Instant::now();
        loop {
            let remaining = timeout.saturating_sub(start_time.elapsed());
            let wait = || {
                let watch =
                    self.0.access_slot(|slot| Ok(slot.as_ref().map(|it| it.watch.clone())))?;
                watch.map(|watch| watch.wait_for_rows(remaining.min(interval))).transpose()
            };
            match run_blocking(py, wait)? {
                Some(Some(result)) => return QueryResult::convert(py, result).map(Some),
                Some(None) if remaining > interval => py.check_signals()?,
                _ => return Ok(None),
            }
        }
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        run_blocking(py, || self.0.close())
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
