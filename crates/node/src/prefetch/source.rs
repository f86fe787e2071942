//! Runs a device's SQL on a scratch copy of a snapshot, and notes the pages that it touches.

use std::{collections::HashMap, time::Duration};

use lazypage_core::{
    Error, PageIndex, PageSet, PageSize, Result, bail,
    script::{RowidUsage, Script},
    wire::SnapshotInfo,
};
use lazypage_script::{
    ConnectionPool, PageSource, PooledConnection, RunMode, RunOptions, Sandbox, SourceSnapshot,
    is_terminal_error,
};
use lazypage_shard::{PageVersion, SnapshotView};

use super::decompressed::decompress_page;
use crate::blocking::block_on;

/// The CPU time of one prefetch script. The device fetches the rest of its pages on demand.
const MAX_PREFETCH_CPU_TIME: Duration = Duration::from_millis(250);
/// No further script of a request starts after this long.
const MAX_REQUEST_TIME: Duration = Duration::from_secs(5);
/// Compressed bytes that one request keeps in memory.
const MAX_TRACE_BYTES: usize = 16 << 20;

/// A page counts as at least this fraction of its size, so that a byte limit also bounds the work
/// for pages that are nearly empty.
const MAX_COUNTED_COMPRESSION_RATIO: usize = 4;

/// Describes a snapshot to the VFS.
pub fn describe_snapshot(info: &SnapshotInfo) -> SourceSnapshot {
    SourceSnapshot { page_count: info.page_count, version: u128::from_le_bytes(info.id.hash.0) }
}

/// The result of [`trace_scripts`].
#[derive(Default)]
pub struct Trace {
    /// The touched pages that the device lacks, in the order of their first use.
    pub pages: Vec<(PageIndex, PageVersion)>,
    pub failures: Vec<(u32, Error)>,
    pub is_truncated: bool,
}

/// A snapshot as a page source. Its reads block.
pub struct TracingSource {
    view: SnapshotView,
    /// Pages that are likely to be touched, all read in parallel at the first miss.
    predicted_indexes: Vec<PageIndex>,
    predicted_pages: HashMap<PageIndex, PageVersion>,
    /// Pages that the device has or that the trace has. `None` traces nothing.
    known_pages: Option<PageSet>,
    remaining_bytes: usize,
    trace: Trace,
}

impl TracingSource {
    /// Creates a source that traces nothing.
    pub fn new(view: SnapshotView) -> Self {
        Self {
            view,
            predicted_indexes: Vec::new(),
            predicted_pages: HashMap::new(),
            known_pages: None,
            remaining_bytes: 0,
            trace: Trace::default(),
        }
    }

    /// Traces up to `byte_limit` bytes of the pages that are not in `known_pages`.
    pub fn with_trace(
        self,
        known_pages: PageSet,
        predicted_indexes: Vec<PageIndex>,
        byte_limit: usize,
    ) -> Self {
        let remaining_bytes = byte_limit.min(MAX_TRACE_BYTES);
        Self { known_pages: Some(known_pages), predicted_indexes, remaining_bytes, ..self }
    }

    fn open_connection(self) -> Result<PooledConnection<'static, Self>> {
        static CONNECTIONS: ConnectionPool<TracingSource> = ConnectionPool::new();
        CONNECTIONS.acquire_connection(self)
    }

    fn find_page(&mut self, index: PageIndex) -> Result<PageVersion> {
        if let Some(page) = self.predicted_pages.remove(&index) {
            return Ok(page);
        }
        if let Some(page) = self.view.try_read_page(index)? {
            return Ok(page);
        }
        let mut indexes = std::mem::take(&mut self.predicted_indexes);
        indexes.push(index);
        let mut pages = block_on(self.view.read_pages(&indexes))?;
        let page = pages.swap_remove(indexes.len() - 1);
        self.predicted_pages.extend(indexes.into_iter().zip(pages));
        Ok(page)
    }
}

impl PageSource for TracingSource {
    fn get_page_size(&self) -> PageSize {
        self.view.get_info().page_size
    }

    fn begin_read(&mut self) -> Result<SourceSnapshot> {
        Ok(describe_snapshot(&self.view.get_info()))
    }

    fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        let found = self.find_page(index)?;
        page.copy_from_slice(&decompress_page(&self.view.get_info(), index, &found)?);
        if self.known_pages.as_mut().is_some_and(|known| known.insert(index)) {
            if self.remaining_bytes == 0 {
                self.trace.is_truncated = true;
                bail!(NotResident, "the prefetch reached its byte limit at page {index}");
            }
            let byte_count = found.page.0.len().max(page.len() / MAX_COUNTED_COMPRESSION_RATIO);
            self.remaining_bytes = self.remaining_bytes.saturating_sub(byte_count);
            self.trace.pages.push((index, found));
        }
        Ok(())
    }
}

/// Runs `prelude`, keeping its changes, and then each of `scripts`, rolled back. Blocks.
pub fn trace_scripts(
    source: TracingSource,
    prelude: &[Script],
    scripts: &[Script],
) -> Result<Trace> {
    let mut connection = source.open_connection()?;
    let sandbox = Sandbox { max_cpu_time: MAX_PREFETCH_CPU_TIME, ..Sandbox::default() };
    let mut options =
        RunOptions { sandbox: Some(sandbox), discard_rows: true, ..RunOptions::default() };
    let started_at = std::time::Instant::now();
    for (position, script) in prelude.iter().chain(scripts).enumerate() {
        options.discard_changes = position >= prelude.len();
        let result = connection.run_script(script, &options);
        let trace = &mut connection.get_source_mut().trace;
        trace.is_truncated |= started_at.elapsed() > MAX_REQUEST_TIME;
        match (result, position.checked_sub(prelude.len())) {
            _ if trace.is_truncated => break,
            (Ok(execution), None) => {
                execution.changes.map_or(Ok(()), |changes| connection.keep_changes(changes))?;
            }
            (Err(error), _) if !is_terminal_error(&error) => return Err(error),
            (Err(error), Some(index)) => trace.failures.push((index as u32, error)),
            (Ok(_), Some(_)) | (Err(_), None) => {}
        }
    }
    Ok(std::mem::take(&mut connection.get_source_mut().trace))
}

/// Records the expectations of `scripts`, each on top of the earlier ones, and passes each result
/// to `emit`. Blocks.
pub fn record_scripts(
    view: SnapshotView,
    scripts: &[Script],
    mut emit: impl FnMut(Result<Box<Script>>) -> Result<()>,
) -> Result<()> {
    let mut connection = TracingSource::new(view).open_connection()?;
    let mut recorded = Vec::new();
    for script in scripts {
        let provisional_rowids = RowidUsage::collect(&recorded);
        let options = RunOptions { provisional_rowids, ..RunMode::RecordChecked.into() };
        match connection.run_script(script, &options) {
            Ok(execution) => {
                execution.changes.map_or(Ok(()), |changes| connection.keep_changes(changes))?;
                let script = execution.script.unwrap_or_else(|| script.clone());
                emit(Ok(Box::new(script.clone())))?;
                recorded.push(script);
            }
            Err(error) if is_terminal_error(&error) => emit(Err(error))?,
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
