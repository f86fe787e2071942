//! The node's side of one script in a worker: it sends the script, and then the pages that it reads.

use std::{borrow::Cow, time::Duration};

use lazypage_core::{
    CompressedPage, PageIndex, Result, count_message_bytes, error, script::Script,
};
use lazypage_executor::RunOptions;
use tokio::{task::block_in_place, time::Instant};

use super::{
    Interruption, ScriptResult,
    protocol::{Job, NodeMessage, Priority, WorkerEvent, WorkerMessage, encode_message},
    source::SharedPages,
    worker::ExceededLimit,
    worker_pool::WorkerLease,
};

/// A larger script takes milliseconds to encode, and leaves its worker with a large heap.
const LARGE_SCRIPT_BYTES: usize = 8 << 20;
/// The uncompressed size of the pages that a worker gets at once during a scan.
const MAX_READ_AHEAD_BYTES: usize = 1 << 20;
/// The CPU time that a traced script earns by reading, so that a scan of any size can finish.
const TRACE_CPU_TIME_PER_KIB: Duration = Duration::from_micros(60);

/// Decides how many consecutive pages answer a miss.
pub struct ReadAhead {
    max_window: usize,
    /// The index after the last batch.
    next_index: Option<PageIndex>,
    batch_length: usize,
}

impl ReadAhead {
    pub fn new(max_window: usize) -> Self {
        Self { max_window, next_index: None, batch_length: 0 }
    }

    /// The window doubles for as long as the script uses what was read ahead. It has read
    /// `read_count` new pages since its previous miss.
    pub fn compute_window(&self, index: PageIndex, read_count: usize) -> usize {
        let read_count = read_count.min(self.batch_length);
        let is_scan = read_count > 1 || self.next_index == Some(index);
        if is_scan { (2 * read_count).clamp(1, self.max_window) } else { 1 }
    }

    pub fn record_batch(&mut self, first_index: PageIndex, length: usize) {
        (self.next_index, self.batch_length) = (first_index.checked_add(length as u32), length);
    }
}

/// What a run in a worker does about a page that is not in memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum MissPolicy {
    Wait,
    /// It waits until its waits have taken longer than its execution, and then ends with `PageMiss`.
    /// So a repetition costs less than the run has already lost. A sequential scan always waits.
    WaitThenInterrupt,
    /// For a speculative run.
    Skip,
}

/// Serves the page reads of `script` until it ends. If this future is dropped, so is the process.
pub async fn run_job(
    lease: &mut WorkerLease,
    shared: &SharedPages,
    script: &Script,
    options: &RunOptions,
    priority: Priority,
    miss_policy: MissPolicy,
) -> Result<ScriptResult, Interruption> {
    let mut is_repetition = false;
    loop {
        let attempt =
            attempt_job(lease, shared, script, options, priority, miss_policy, is_repetition);
        if let Some(result) = attempt.await? {
            return Ok(result);
        }
        is_repetition = true;
    }
}

/// Like [`run_job`]. Returns `None` if the worker has crashed, unless `is_repetition`.
async fn attempt_job(
    lease: &mut WorkerLease,
    shared: &SharedPages,
    script: &Script,
    options: &RunOptions,
    priority: Priority,
    miss_policy: MissPolicy,
    is_repetition: bool,
) -> Result<Option<ScriptResult>, Interruption> {
    let script_bytes = count_message_bytes(script);
    let mut limits = options.sandbox.unwrap_or_default();
    limits.max_memory_bytes = limits.max_memory_bytes.min(lease.get_max_heap_bytes());
    let options = RunOptions { sandbox: Some(limits), ..options.clone() };
    let limits = limits.extend_for_parameters(script_bytes);
    let mut job = create_job(shared, script, &options, limits.max_cpu_time);
    if shared.0.lock().trace.is_some() {
        job.cpu_time_per_page = TRACE_CPU_TIME_PER_KIB * u32::from(job.page_size) / 1024;
    }
    let mut read_ahead = ReadAhead::new(MAX_READ_AHEAD_BYTES / job.page_size.as_usize());
    let encode_job = || encode_message(&NodeMessage::Run(Box::new(job), priority));
    let is_large = script_bytes > LARGE_SCRIPT_BYTES;
    let mut message = if is_large { block_in_place(encode_job) } else { encode_job() }?;
    lease.is_reusable = false;
    let worker = lease.get_worker()?;
    let (mut interruption, start_time, mut wait_time) = (None, Instant::now(), Duration::ZERO);
    let result = loop {
        let WorkerMessage { read_indexes, requested_rowids, event } =
            match worker.exchange_message(message).await? {
                Ok(reply) => reply,
                Err(exceeded) => {
                    let limit = match exceeded {
                        ExceededLimit::CpuTime => {
                            format!("max_cpu_time of {:.1?}", limits.max_cpu_time)
                        }
                        ExceededLimit::Memory => "max_memory_bytes".into(),
                        ExceededLimit::Stack if is_repetition => "its worker's stack".into(),
                        ExceededLimit::Stack => return interruption.map_or(Ok(None), Err),
                    };
                    let error = error!(LimitExceeded, "the transaction exceeds {limit}");
                    return interruption.map_or(Ok(Some(Err(error))), Err);
                }
            };
        interruption = interruption.or(shared.0.lock().trace_pages(&read_indexes).err());
        shared.0.lock().requested_rowids = requested_rowids;
        let index = match event {
            WorkerEvent::PageMiss(index) => index,
            WorkerEvent::Finished(result) => break result,
            _ => break Err(error!(Internal, "a SQL worker lost its turn")),
        };
        let window = read_ahead.compute_window(index, read_indexes.len());
        let mut pages = Vec::new();
        let may_wait = match miss_policy {
            MissPolicy::Wait => true,
            MissPolicy::WaitThenInterrupt => window > 1 || 2 * wait_time <= start_time.elapsed(),
            MissPolicy::Skip => false,
        };
        if interruption.is_none() && may_wait {
            let read_time = Instant::now();
            match read_consecutive_pages(shared, index, window).await {
                Ok(found) => pages = found,
                Err(error) => interruption = Some(error.into()),
            }
            wait_time += if window == 1 { read_time.elapsed() } else { Duration::ZERO };
        } else if interruption.is_none() {
            let mut source = shared.0.lock();
            match source.find_page(index) {
                Ok(page) => pages.push(CompressedPage(page)),
                Err(cause) => {
                    interruption = (!source.record_speculative_miss(&cause)).then_some(cause)
                }
            }
        }
        read_ahead.record_batch(index, pages.len());
        message = encode_message(&NodeMessage::Pages(pages))?;
    };
    let changes = result.iter().flatten().filter_map(|output| output.changes.as_ref());
    lease.is_reusable = !is_large && !changes.into_iter().any(|changes| changes.has_more);
    interruption.map_or_else(|| Ok(Some(result?)), Err)
}

pub fn create_job<'a>(
    shared: &SharedPages,
    script: &'a Script,
    options: &'a RunOptions,
    max_cpu_time: Duration,
) -> Job<'a> {
    let pages = shared.0.lock();
    let page_size = pages.view.get_info().page_size;
    Job {
        volume_id: pages.view.get_info().volume_id,
        page_size,
        page_count: pages.snapshot.page_count,
        version: pages.snapshot.version,
        script: Cow::Borrowed(script),
        options: Cow::Borrowed(options),
        is_pinned: pages.is_tracing_pin(),
        max_cpu_time,
        cpu_time_per_page: Duration::ZERO,
    }
}

/// Returns at least the page at `first_index`, and at most `max_count` pages.
async fn read_consecutive_pages(
    shared: &SharedPages,
    first_index: PageIndex,
    max_count: usize,
) -> Result<Vec<CompressedPage>> {
    let (view, indexes) = {
        let pages = shared.0.lock();
        let indexes = (first_index..).take_while(|index| pages.is_applied(*index)).take(max_count);
        let indexes: Vec<_> = indexes.collect();
        if indexes.is_empty() {
            let page = pages.overlay.find_page(first_index).cloned().unwrap_or_default();
            return Ok(vec![CompressedPage(page)]);
        }
        (pages.view.clone(), indexes)
    };
    let pages = match view.read_pages(&indexes).await {
        // The script may not need the page that cannot be read.
        Err(_) if indexes.len() > 1 => view.read_pages(&[first_index]).await,
        result => result,
    };
    Ok(pages?.into_iter().map(|found| found.page).collect())
}
