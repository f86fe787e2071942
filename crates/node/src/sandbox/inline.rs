//! Runs a script in an inline worker, while the calling thread waits and serves the pages that
//! shared memory lacks.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use lazypage_core::{CompressedPage, Error, PageIndex, PageSet, error, script::Script};
use lazypage_executor::{ContentVersion, RunOptions, Sandbox};
use parking_lot::{Mutex, MutexGuard};

use super::{
    InlinePool, PageList, ScriptResult,
    inline_worker::{ConnectionId, InlineWorker},
    job::{ReadAhead, create_job},
    protocol::{
        InlineJob, NodeMessage, WorkerEvent, WorkerMessage, encode_message, encode_short_message,
    },
    shared_pages::SharedOverlay,
    source::{Pages, SharedPages},
};

/// After this CPU time a script is interrupted, between two of SQLite's instructions.
pub const MAX_CPU_TIME: Duration = Duration::from_millis(10);
/// After this CPU time the kernel ends the worker, wherever it is.
const FATAL_CPU_TIME: Duration = Duration::from_millis(50);
/// Covers the time between two runs of a serial path.
const RESERVATION_TIME: Duration = Duration::from_millis(5);
const MAX_MEMORY_BYTES: usize = 4 << 20;
/// The limit on the changed pages, and on temporary data. Neither then reaches a file.
const MAX_WRITTEN_BYTES: u64 = 2 << 20;
/// Bounds the reads of one run. SQLite can scan a table in one instruction.
const MAX_READ_BYTES: usize = 16 << 20;
/// The limit on a script, and on its result.
const MAX_VALUE_BYTES: usize = 256 << 10;
/// The limit on the pages that are sent in one message before the script has asked for them.
const MAX_UNREQUESTED_BYTES: usize = 256 << 10;

/// Why an inline run has no result.
#[derive(Debug)]
pub enum Interruption {
    /// This page is not in memory.
    PageMiss(PageIndex),
    /// The script needs a worker of the pool.
    LimitReached,
    /// The trace has as many pages as it may.
    TraceFull,
    /// No process can be started.
    NoWorker(Error),
    /// The server or its data is at fault.
    Fault(Error),
}

impl From<Error> for Interruption {
    fn from(error: Error) -> Self {
        Self::Fault(error)
    }
}

impl From<Interruption> for Error {
    fn from(interruption: Interruption) -> Self {
        match interruption {
            Interruption::Fault(error) | Interruption::NoWorker(error) => error,
            other => error!(Internal, "a script was interrupted: {other:?}"),
        }
    }
}

/// The pages of one volume, and a worker's connection on them while scripts follow each other.
pub struct InlineRunner {
    pool: Arc<InlinePool>,
    pub(super) pages: SharedPages,
    connection: Option<ConnectionId>,
    /// The version that the changes of the last run have become.
    confirmed_version: Option<ContentVersion>,
    shared_overlay: SharedOverlay,
    /// The number of pages that the last run asked for before it missed one.
    repeated_read_count: usize,
    /// The content of those pages, until the connection is released.
    repeated_pages: PageList,
    /// The CPU time of the last run.
    pub cpu_time: Duration,
    /// The CPU time of a script of the last batch that has reached a limit, but has no result.
    pub unattributed_time: Duration,
    /// Whether the last run has parsed a part of the schema, which the worker keeps.
    pub has_loaded_tables: bool,
    /// Whether another run follows the next one at once, so that other jobs should leave its worker idle.
    pub reserves_worker: bool,
}

fn tighten_limits(limits: Sandbox) -> Sandbox {
    Sandbox {
        max_memory_bytes: limits.max_memory_bytes.min(MAX_MEMORY_BYTES),
        max_output_bytes: limits.max_output_bytes.min(MAX_VALUE_BYTES),
        max_dirty_bytes: limits.max_dirty_bytes.min(MAX_WRITTEN_BYTES),
        max_temporary_bytes: limits.max_temporary_bytes.min(MAX_WRITTEN_BYTES),
        ..limits
    }
}

impl InlineRunner {
    pub fn new(pool: Arc<InlinePool>, view: lazypage_shard::SnapshotView) -> Self {
        Self {
            pool,
            pages: SharedPages(Mutex::new(Pages::new(view))),
            connection: None,
            confirmed_version: None,
            shared_overlay: SharedOverlay::default(),
            repeated_read_count: 0,
            repeated_pages: Vec::new(),
            cpu_time: Duration::ZERO,
            unattributed_time: Duration::ZERO,
            has_loaded_tables: false,
            reserves_worker: false,
        }
    }

    pub fn lock_pages(&self) -> MutexGuard<'_, Pages> {
        self.pages.0.lock()
    }

    /// Lets the worker return the connection to its pool, which frees its memory for other volumes.
    pub fn release_connection(&mut self) {
        (self.connection, self.repeated_pages, self.shared_overlay) = Default::default();
    }

    /// Counts the pages that the last run read before its miss, which its repetition reads again.
    pub fn count_repeated_reads(&self) -> usize {
        self.repeated_read_count
    }

    /// Returns the pages of the view that the last run read before its miss, and that are not held.
    pub fn take_repeated_pages(&mut self) -> PageList {
        let (pages, mut repeated) = (self.pages.0.lock(), std::mem::take(&mut self.repeated_pages));
        repeated
            .retain(|(index, _)| pages.is_applied(*index) && !pages.fetched.contains_key(index));
        repeated
    }

    /// Declares that the pages at `version` are the result of the last run, which keeps SQLite's
    /// page cache.
    pub fn confirm_changes(&mut self, version: ContentVersion) {
        self.confirmed_version = Some(version);
    }

    /// Runs `script` without waiting for anything but the worker.
    pub fn run_script(
        &mut self,
        script: &Script,
        options: &RunOptions,
    ) -> Result<ScriptResult, Interruption> {
        self.run_batch(script, &[], options, &mut |_, _, _| {})
    }

    /// Runs `script`, and as many of `later_scripts` as fit the same job. Returns the result of the
    /// last that has run. `handle_result` gets each earlier one, before the next script is traced.
    pub fn run_batch(
        &mut self,
        script: &Script,
        later_scripts: &[Script],
        options: &RunOptions,
        handle_result: &mut dyn FnMut(&mut Pages, ScriptResult, Duration),
    ) -> Result<ScriptResult, Interruption> {
        let (previous, confirmed_version) = (self.connection.take(), self.confirmed_version.take());
        (self.cpu_time, self.repeated_read_count, self.repeated_pages) = Default::default();
        (self.has_loaded_tables, self.unattributed_time) = Default::default();
        let shared_pages = {
            let pages = self.pages.0.lock();
            self.shared_overlay.create_lookup(&pages)
        };
        let sandbox = Some(tighten_limits(options.sandbox.unwrap_or_default()));
        let options = RunOptions { sandbox, ..options.clone() };
        let job = create_job(&self.pages, script, &options, FATAL_CPU_TIME);
        let pool = self.pool.clone();
        let (lease, mut worker) = pool
            .acquire_worker(job.volume_id, previous.as_ref())
            .map_err(Interruption::NoWorker)?;
        let previous_id = previous.map(|id| *id);
        let kept_ids = worker.list_kept_connections();
        let connection_id = **self.connection.insert(worker.create_connection_id());
        let job = InlineJob {
            job,
            later_scripts: later_scripts.into(),
            shared_pages,
            previous_id,
            confirmed_version,
            kept_ids,
            connection_id,
            max_retained_bytes: pool.max_retained_bytes,
        };
        let mut message = NodeMessage::RunInline(Box::new(job));
        let mut later_count = later_scripts.len();
        let message = encode_short_message(&message).or_else(|| {
            if let NodeMessage::RunInline(job) = &mut message {
                (job.later_scripts, later_count) = Default::default();
            }
            let is_allowed = lazypage_core::count_message_bytes(script) <= MAX_VALUE_BYTES;
            is_allowed.then(|| encode_message(&message).ok())?
        });
        let Some(message) = message else {
            self.connection = None;
            lease.release_worker(worker);
            return Err(Interruption::LimitReached);
        };
        metrics::counter!("lazypage_inline_jobs_total").increment(1);
        let mut message = message;
        let (result, has_next_script) = loop {
            match self.serve_script(&mut worker, std::mem::take(&mut message)) {
                Ok((_, true)) if later_count == 0 => {
                    return Err(error!(Internal, "a SQL worker ran too many scripts").into());
                }
                Ok((Ok(result), true)) => {
                    later_count -= 1;
                    handle_result(&mut self.pages.0.lock(), result, self.cpu_time)
                }
                Ok(last) => break last,
                Err(interruption) => {
                    if later_count > 0 {
                        self.unattributed_time = std::mem::take(&mut self.cpu_time);
                    }
                    return Err(interruption);
                }
            }
        };
        if !has_next_script || self.abandon_batch(&mut worker)? {
            worker.reservation_end =
                self.reserves_worker.then(|| Instant::now() + RESERVATION_TIME);
            lease.release_worker(worker);
        }
        result
    }

    /// Discards the further results of a batch. Returns false if `worker` must be dropped.
    fn abandon_batch(&mut self, worker: &mut InlineWorker) -> Result<bool, Error> {
        // SQLite's page cache gets pages that the trace lacks.
        self.connection = None;
        let mut message = Vec::new();
        loop {
            match worker.exchange_message(&std::mem::take(&mut message)).map(|reply| reply.event) {
                Some(WorkerEvent::PageMiss(_)) => {
                    message = encode_message(&NodeMessage::Pages(Vec::new()))?
                }
                Some(WorkerEvent::FinishedInline { result, cpu_time, has_next_script, .. }) => {
                    crate::cpu_time::add_worker_time(cpu_time);
                    if !has_next_script {
                        self.unattributed_time = result.map_or(cpu_time, |_| Duration::ZERO);
                        return Ok(true);
                    }
                }
                _ => {
                    self.unattributed_time = FATAL_CPU_TIME;
                    return Ok(false);
                }
            }
        }
    }

    /// Sends the encoded `message`, and then pages until a script ends. Returns its result, and whether
    /// the worker runs another. After an outer error, `worker` must be dropped.
    fn serve_script(
        &mut self,
        worker: &mut InlineWorker,
        mut message: Vec<u8>,
    ) -> Result<(Result<ScriptResult, Interruption>, bool), Interruption> {
        metrics::counter!("lazypage_inline_scripts_total").increment(1);
        let mut pages = self.pages.0.lock();
        let page_size = pages.view.get_info().page_size.as_usize();
        let mut read_ahead = ReadAhead::new(MAX_UNREQUESTED_BYTES / page_size);
        let (mut interruption, mut read_count, mut sent_bytes) = (None, 0, 0);
        // The pages that the script has read, by whether they came from the node's replies.
        let (mut received_indexes, mut shared_indexes) = (Vec::new(), Vec::new());
        let (mut sent_indexes, mut sent_pages) = (PageSet::default(), PageList::new());
        let (result, has_next_script) = loop {
            let Some(WorkerMessage { read_indexes, requested_rowids, event }) =
                worker.exchange_message(&message)
            else {
                self.cpu_time = if worker.was_killed() { Duration::ZERO } else { FATAL_CPU_TIME };
                return Err(Interruption::LimitReached);
            };
            interruption = interruption.or(pages.trace_pages(&read_indexes).err());
            pages.requested_rowids = requested_rowids;
            read_count += read_indexes.len();
            let earlier_count = received_indexes.len();
            for index in read_indexes {
                if sent_indexes.contains(index)
                    || matches!(event, WorkerEvent::PageMiss(missed) if missed == index)
                {
                    received_indexes.push(index);
                } else if pages.is_applied(index) {
                    shared_indexes.push(index);
                }
            }
            let index = match event {
                WorkerEvent::PageMiss(index) => index,
                WorkerEvent::FinishedInline {
                    result,
                    cpu_time,
                    has_many_catalogs,
                    has_loaded_tables,
                    has_next_script,
                } => {
                    self.has_loaded_tables = has_loaded_tables;
                    (self.cpu_time, worker.has_many_catalogs) = (cpu_time, has_many_catalogs);
                    crate::cpu_time::add_worker_time(cpu_time);
                    break (result, has_next_script);
                }
                _ => return Err(error!(Internal, "a SQL worker lost its turn").into()),
            };
            let mut batch = Vec::new();
            if sent_bytes.max(read_count * page_size) > MAX_READ_BYTES {
                interruption.get_or_insert(Interruption::LimitReached);
            } else if interruption.is_none() {
                let window =
                    read_ahead.compute_window(index, received_indexes.len() - earlier_count);
                for index in (index..pages.snapshot.page_count).take(window) {
                    match pages.find_page(index) {
                        Ok(page) => batch.push(CompressedPage(page)),
                        Err(cause) => {
                            let ends_run =
                                batch.is_empty() && !pages.record_speculative_miss(&cause);
                            interruption = ends_run.then_some(cause);
                            break;
                        }
                    }
                }
            }
            sent_bytes += batch.len() * page_size;
            if sent_bytes <= MAX_UNREQUESTED_BYTES {
                sent_pages.extend((index..).zip(batch.iter().map(|page| page.0.clone())));
            }
            sent_indexes.insert_range(index..index + batch.len() as u32);
            read_ahead.record_batch(index, batch.len());
            message = encode_message(&NodeMessage::Pages(batch))?;
        };
        if let Err(error) = pages.view.confirm_shared_reads(&shared_indexes) {
            return Ok((Err(error.into()), has_next_script));
        }
        metrics::counter!("lazypage_shared_page_reads_total")
            .increment(shared_indexes.len() as u64);
        metrics::counter!("lazypage_requested_page_reads_total")
            .increment(received_indexes.len() as u64);
        let Some(result) = result else {
            return Ok((Err(Interruption::LimitReached), has_next_script));
        };
        if matches!(interruption, Some(Interruption::PageMiss(_))) {
            sent_pages.retain(|(index, _)| received_indexes.contains(index));
            (self.repeated_read_count, self.repeated_pages) = (received_indexes.len(), sent_pages);
        }
        Ok((interruption.map_or_else(|| Ok(result?), Err), has_next_script))
    }
}
