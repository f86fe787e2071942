//! The scripts of one request on one snapshot, outside the volume's serial path.

use std::{
    slice,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::TryFutureExt;
use lazypage_core::{
    Error, ErrorKind, PageIndex, Result, bail,
    limits::check_limit,
    script::{Script, TableRowids},
    wire::SnapshotInfo,
};
use lazypage_executor::RunOptions;
use lazypage_shard::SnapshotView;
use lazypage_transport::batch::yield_if_overdue;

use super::{
    Attempt, Changes, InlineRunner, Interruption, PageList, Priority, ScriptOutput, ScriptResult,
    Trace,
    job::{MissPolicy, run_job},
    prelude_cache::{Purpose, StateDigest, Step},
    protocol::{NodeMessage, WorkerEvent, WorkerMessage, encode_message},
    speculation::Speculation,
    worker_pool::WorkerLease,
};
use crate::{context::Context, memory::Portion, race::race_futures};

/// Each miss repeats an inline run, so a script with more misses goes to a worker.
const MAX_MISS_COUNT: usize = 128;
/// After this many repeated page reads, the remaining scripts of a session go to a worker. The node
/// serves those reads on its own thread, which the inline time does not include.
const MAX_REPEATED_READ_COUNT: usize = MAX_MISS_COUNT * MAX_MISS_COUNT;
/// After this much inline time, the remaining scripts of a session go to a worker.
const MAX_INLINE_TIME: Duration = Duration::from_millis(50);
/// After this much inline time, other tasks get the thread.
const TIME_SLICE: Duration = Duration::from_millis(1);
/// The limit on the scripts of one job. The node encodes those again that the job has no time for.
const MAX_BATCH_LENGTH: usize = 12;
/// How often a script that waits for a worker asks for its late inline attempt.
const LATE_ATTEMPT_INTERVAL: Duration = Duration::from_millis(100);
/// The limit on the changes that later scripts see.
const MAX_KEPT_BYTES: usize = 256 << 20;

/// Runs scripts inline if it can, and otherwise in a worker.
///
/// An outer error is the server's. The session's scripts can then be run again later.
pub struct SqlSession<'a> {
    context: &'a Context<'a>,
    info: SnapshotInfo,
    runner: InlineRunner,
    worker: Option<WorkerLease>,
    /// Pages that are likely to be read. They are all fetched at the first miss.
    pub predicted_indexes: Vec<PageIndex>,
    speculation: Speculation,
    inline_time: Duration,
    repeated_read_count: usize,
    /// Set once an unknown script of a batch has reached a limit.
    has_failed_batch: bool,
    attempt: Attempt,
    /// Whether a penalty has prevented the last inline run.
    has_skipped_attempt: bool,
    kept_count: u64,
    /// The memory of the kept changes, of which `memory` has been charged the maximum so far.
    kept_bytes: usize,
    charged_kept_bytes: usize,
    /// Why the changes of a write were not kept. No later write can run without them.
    overflow: Option<Error>,
    /// Names the kept changes. Absent without any, and after a write that is not cached.
    kept_state: Option<StateDigest>,
    memory: Portion<'a>,
}

impl<'a> SqlSession<'a> {
    pub fn new(context: &'a Context<'a>, view: SnapshotView) -> Self {
        Self {
            context,
            info: view.get_info(),
            runner: InlineRunner::new(context.node.inline_pool.clone(), view),
            worker: None,
            predicted_indexes: Vec::new(),
            speculation: Speculation::default(),
            inline_time: Duration::ZERO,
            repeated_read_count: 0,
            has_failed_batch: false,
            attempt: Attempt::Immediate,
            has_skipped_attempt: false,
            kept_count: 0,
            kept_bytes: 0,
            charged_kept_bytes: 0,
            overflow: None,
            kept_state: None,
            memory: context.memory.create_portion(),
        }
    }

    /// Moves to another snapshot of the volume. Only the worker is kept.
    pub fn replace_view(&mut self, view: SnapshotView) {
        *self = Self { worker: self.worker.take(), ..Self::new(self.context, view) };
    }

    /// Returns the snapshot that the scripts run on.
    pub fn get_info(&self) -> SnapshotInfo {
        self.info
    }

    /// Starts or ends a trace, and returns the previous one.
    pub fn replace_trace(&mut self, trace: Option<Trace>) -> Option<Trace> {
        std::mem::replace(&mut self.runner.lock_pages().trace, trace)
    }

    /// Returns the rowids whose assumed fates the last script has asked about.
    pub fn take_requested_rowids(&mut self) -> TableRowids {
        std::mem::take(&mut self.runner.lock_pages().requested_rowids)
    }

    /// Sets whether the following traced scripts are pinned.
    pub fn set_pinned(&mut self, is_pinned: bool) {
        self.runner.lock_pages().trace.iter_mut().for_each(|trace| trace.is_pinned = is_pinned);
    }

    /// Runs `script`. Later scripts do not see its changes.
    pub async fn run_script(
        &mut self,
        script: &Script,
        options: &RunOptions,
    ) -> Result<ScriptResult, Interruption> {
        self.trace_batch(slice::from_ref(script), options, |_, _| {}).await
    }

    /// Like [`Self::trace_inline_batch`], with a worker of the pool for a script that needs one.
    pub async fn trace_batch(
        &mut self,
        scripts: &[Script],
        options: &RunOptions,
        handle_result: impl FnMut(&mut Trace, ScriptResult) + Send,
    ) -> Result<ScriptResult, Interruption> {
        let result = self.run_inline_or_in_worker(scripts, options, handle_result).await;
        self.worker = None;
        result
    }

    async fn run_inline_or_in_worker(
        &mut self,
        scripts: &[Script],
        options: &RunOptions,
        mut handle_result: impl FnMut(&mut Trace, ScriptResult) + Send,
    ) -> Result<ScriptResult, Interruption> {
        let mut index = 0;
        let count_result = |trace: &mut Trace, result| {
            index += 1;
            handle_result(trace, result)
        };
        let mut result = self.trace_inline_batch(scripts, options, count_result).await;
        if self.has_skipped_attempt
            && self.has_inline_time()
            && !self.try_lease_worker(&scripts[0]).await?
        {
            self.attempt = Attempt::Late;
            result = Box::pin(self.run_inline(&scripts[0], options)).await;
            self.attempt = Attempt::Immediate;
        }
        match result {
            Err(Interruption::LimitReached) => {
                self.run_in_worker(&scripts[index], options, Priority::Low).await
            }
            result => result,
        }
    }

    /// Runs a write of a device in the mode of `purpose`, unless the node has its effect. With
    /// `keeps_changes`, later scripts see its changes. The result is the part of its recording that
    /// `purpose` needs. The outer error is `LimitExceeded` if the earlier writes' changes are too large.
    pub async fn run_write(
        &mut self,
        script: &Script,
        purpose: Purpose,
        options: RunOptions,
        keeps_changes: bool,
    ) -> Result<Result<Box<Script>>, Interruption> {
        if let Some(error) = &self.overflow {
            return Err(error.clone().into());
        }
        let cache = &self.context.node.prelude_cache;
        let state = match self.kept_count {
            0 => StateDigest::from_snapshot(self.info),
            _ => self.kept_state,
        };
        let key = state.and_then(|state| state.compute_step_key(script));
        let cached_step = key.and_then(|key| cache.find_step(key, purpose));
        let (recording, changes, next_state) = if let Some(step) = cached_step {
            (step.create_recording(), self.load_step(&step).await?, Some(step.next_state))
        } else {
            self.runner.lock_pages().read_indexes = key.map(|_| Vec::new());
            let options = RunOptions { mode: purpose.get_run_mode(), ..options };
            let result =
                self.run_inline_or_in_worker(slice::from_ref(script), &options, |_, _| {}).await?;
            let mut pages = self.runner.lock_pages();
            let read_indexes = pages.read_indexes.take();
            let ScriptOutput { recorded_script, changes, .. } = match result {
                Ok(output) => output,
                Err(error) => {
                    self.worker = None;
                    return Ok(Err(error));
                }
            };
            let step = state.zip(read_indexes).and_then(|(state, read_indexes)| {
                let (changes, recording) = (changes.as_ref(), recorded_script.as_deref());
                let find_base = |index| pages.find_page(index).ok();
                Step::encode_write(state, find_base, purpose, changes, recording, read_indexes)
            });
            let next_state = step.as_ref().map(|step| step.next_state);
            key.zip(step).into_iter().for_each(|(key, step)| cache.insert_step(key, step));
            (recorded_script.unwrap_or_default(), changes, next_state)
        };
        let result = match changes.filter(|_| keeps_changes) {
            Some(changes) => self.keep_changes(changes, next_state).await,
            None => Ok(()),
        };
        self.worker = None;
        match result {
            Err(error) if error.kind != ErrorKind::LimitExceeded => Err(error.into()),
            result => {
                self.overflow = result.err();
                Ok(Ok(recording))
            }
        }
    }

    /// Traces the reads of `step`, and returns its changes.
    async fn load_step(&mut self, step: &Step) -> Result<Option<Changes>, Interruption> {
        metrics::counter!("lazypage_prelude_cache_hits_total").increment(1);
        yield_if_overdue().await;
        // SQLite's page cache lacks these changes.
        self.runner.release_connection();
        self.runner.lock_pages().trace_pages(&step.read_indexes)?;
        let mut base_pages = Vec::new();
        for index in step.list_base_indexes() {
            let result = self.runner.lock_pages().find_page(index);
            base_pages.push(match result {
                Err(Interruption::PageMiss(_)) => {
                    self.fetch_page(index).await?;
                    self.runner.lock_pages().find_page(index)?
                }
                result => result?,
            });
        }
        Ok(step.decode_changes(base_pages, self.info.page_size.as_usize())?)
    }

    /// Runs `script` inline, again after each page that it has to wait for.
    pub async fn run_inline(
        &mut self,
        script: &Script,
        options: &RunOptions,
    ) -> Result<ScriptResult, Interruption> {
        self.trace_inline_batch(slice::from_ref(script), options, |_, _| {}).await
    }

    /// Runs the first of `scripts` like [`Self::run_inline`], and those after it that fit the same job.
    /// Returns the result of the last that has run, and passes each earlier one to `handle_result`.
    /// The session must have a trace if there are several.
    pub async fn trace_inline_batch(
        &mut self,
        scripts: &[Script],
        options: &RunOptions,
        mut handle_result: impl FnMut(&mut Trace, ScriptResult) + Send,
    ) -> Result<ScriptResult, Interruption> {
        let penalties = &self.context.node.penalties;
        let owner = (self.info.volume_id, self.context.claims.device.as_str(), self.attempt);
        let now = Instant::now();
        let permitted = (scripts.iter())
            .take(if self.has_failed_batch { 1 } else { MAX_BATCH_LENGTH })
            .take_while(|script| penalties.permits_attempt(owner, script, now));
        let permitted = &scripts[..permitted.count()];
        self.has_skipped_attempt = permitted.is_empty();
        let Some((mut script, mut later_scripts)) = permitted.split_first() else {
            return Err(Interruption::LimitReached);
        };
        let mut initial_time = self.inline_time;
        for miss_count in 1..=MAX_MISS_COUNT {
            if !self.has_inline_time() {
                break;
            }
            yield_if_overdue().await;
            let (mut batch, start_time) = (std::mem::take(&mut later_scripts), self.inline_time);
            let result =
                self.runner.run_batch(script, batch, options, &mut |pages, result, cpu_time| {
                    penalties.record_complete_run(owner, script, now);
                    self.inline_time += cpu_time;
                    initial_time = self.inline_time;
                    script = batch.split_off_first().expect("the worker runs only the batch");
                    handle_result(pages.trace.as_mut().expect("a batch is traced"), result);
                });
            self.inline_time += self.runner.cpu_time;
            let (duration, unattributed_time) =
                (self.inline_time - start_time, self.runner.unattributed_time);
            if !unattributed_time.is_zero() {
                // The device pays for it, and no SQL text.
                penalties.charge_time(owner, &Script::default(), unattributed_time, Instant::now());
                self.has_failed_batch = true;
            }
            match result {
                Err(Interruption::PageMiss(index)) => {
                    self.repeated_read_count += self.runner.count_repeated_reads();
                    self.fetch_page(index).await?;
                    // Later misses are mostly of pages that a speculative run does not find.
                    if miss_count.is_power_of_two() {
                        Box::pin(self.speculate_inline(script, options)).await;
                    }
                }
                // A large schema takes several runs.
                Err(Interruption::LimitReached) if self.runner.has_loaded_tables => {}
                // Single runs find the script that has ended the worker.
                Err(Interruption::LimitReached) if !unattributed_time.is_zero() => {}
                Err(Interruption::LimitReached) => break,
                result => {
                    if result.is_ok() {
                        penalties.record_complete_run(owner, script, Instant::now());
                    }
                    if duration > TIME_SLICE {
                        tokio::task::yield_now().await;
                    }
                    return result;
                }
            }
        }
        penalties.charge_time(owner, script, self.inline_time - initial_time, Instant::now());
        Err(Interruption::LimitReached)
    }

    fn has_inline_time(&self) -> bool {
        self.inline_time <= MAX_INLINE_TIME && self.repeated_read_count <= MAX_REPEATED_READ_COUNT
    }

    /// Brings the pages that `script` is likely to read into the node's memory.
    async fn speculate_inline(&mut self, script: &Script, options: &RunOptions) {
        while self.inline_time <= MAX_INLINE_TIME
            && let Some(round) = self.speculation.begin_round(&self.runner.pages, options)
        {
            _ = self.runner.run_script(script, &round.options);
            self.inline_time += self.runner.cpu_time;
            self.runner.release_connection();
            if !self.speculation.finish_round(&self.runner.pages, round).await {
                break;
            }
        }
    }

    /// Waits for a page of the snapshot, and holds it until the session ends, with those that the
    /// script has read before it.
    pub async fn fetch_page(&mut self, index: PageIndex) -> Result<()> {
        let repeated_pages = self.runner.take_repeated_pages();
        self.runner.release_connection();
        let mut indexes = std::mem::take(&mut self.predicted_indexes);
        indexes.push(index);
        self.memory
            .add_bytes((repeated_pages.len() + indexes.len()) * self.info.page_size.as_usize())?;
        let view = self.runner.lock_pages().view.clone();
        let pages = view.read_raw_pages(&indexes).await?.into_iter().map(|page| page.bytes);
        self.runner
            .lock_pages()
            .fetched
            .extend(indexes.into_iter().zip(pages).chain(repeated_pages));
        Ok(())
    }

    /// Makes the following scripts run in a worker outside the pool.
    pub fn start_dedicated_worker(&mut self) -> Result<()> {
        self.worker =
            Some(WorkerLease::start_dedicated(&self.context.node.memory, self.info.volume_id)?);
        Ok(())
    }

    /// Waits until the session has a worker, which it keeps.
    pub async fn lease_worker(&mut self) -> Result<()> {
        self.runner.release_connection();
        if self.worker.is_none() {
            self.context.state.detachment.record_slow_step();
            let owner = (self.info.volume_id, self.context.claims.device.clone());
            let lease = Box::pin(self.context.node.workers.lease_worker(owner));
            self.worker = Some(self.context.wait_with_progress(lease, || true).await?);
        }
        Ok(())
    }

    /// Like [`Self::lease_worker`], for a `script` that has skipped its inline attempt. Returns false,
    /// without a worker, once the script may make a late one.
    pub async fn try_lease_worker(&mut self, script: &Script) -> Result<bool> {
        let Context { node, claims, .. } = *self.context;
        let owner = (self.info.volume_id, claims.device.as_str(), Attempt::Late);
        let late_attempt = async {
            loop {
                tokio::time::sleep(LATE_ATTEMPT_INTERVAL).await;
                if node.penalties.permits_attempt(owner, script, Instant::now()) {
                    return Ok(false);
                }
            }
        };
        Box::pin(race_futures(self.lease_worker().map_ok(|()| true), late_attempt)).await
    }

    /// Returns the worker to the pool, with any changed pages that it has not sent.
    pub fn release_worker(&mut self) {
        self.worker = None;
    }

    /// Runs `script` in the session's worker.
    pub async fn run_in_worker(
        &mut self,
        script: &Script,
        options: &RunOptions,
        priority: Priority,
    ) -> Result<ScriptResult, Interruption> {
        self.lease_worker().await?;
        metrics::counter!("lazypage_worker_scripts_total").increment(1);
        let lease = self.worker.as_mut().expect("a worker was just leased");
        let (pages, speculation) = (&self.runner.pages, &mut self.speculation);
        let run = async {
            loop {
                let policy = match speculation.permits_round() {
                    true => MissPolicy::WaitThenInterrupt,
                    false => MissPolicy::Wait,
                };
                match run_job(lease, pages, script, options, priority, policy).await {
                    Err(Interruption::PageMiss(_)) => {}
                    result => return result,
                }
                let mut has_found_pages = false;
                while let Some(round) = speculation.begin_round(pages, options) {
                    _ = run_job(lease, pages, script, &round.options, priority, MissPolicy::Skip)
                        .await;
                    if !speculation.finish_round(pages, round).await {
                        break;
                    }
                    has_found_pages = true;
                }
                if !has_found_pages {
                    speculation.stop_rounds();
                }
            }
        };
        self.context.wait_with_progress(Box::pin(run), || true).await
    }

    /// Returns the next changed pages of the last script, or none if there are no more.
    pub async fn read_more_pages(&mut self) -> Result<PageList> {
        let worker = self.worker.as_mut().expect("a worker has the pages").get_worker()?;
        match worker.exchange_message(encode_message(&NodeMessage::ReadMorePages)?).await? {
            Ok(WorkerMessage { event: WorkerEvent::MorePages(pages), .. }) => pages,
            _ => bail!(Internal, "the SQL worker did not send the changed pages"),
        }
    }

    async fn keep_changes(
        &mut self,
        changes: Changes,
        next_state: Option<StateDigest>,
    ) -> Result<()> {
        let Changes { page_count, pages: mut batch, has_more, .. } = changes;
        let mut changed = PageList::new();
        let zero_page = Bytes::from(vec![0; self.info.page_size.as_usize()]);
        // The pages that a DELETE has freed share one buffer.
        let count_bytes = |page: &Bytes| {
            size_of::<(u64, Bytes)>() + if *page == zero_page { 0 } else { page.len() }
        };
        let mut replaced_bytes = 0;
        while !batch.is_empty() {
            for (index, page) in &mut batch {
                *page = match *page == zero_page {
                    true => zero_page.clone(),
                    false => Bytes::copy_from_slice(page),
                };
                self.kept_bytes += count_bytes(page);
                let pages = self.runner.lock_pages();
                replaced_bytes += pages.overlay.find_page(*index).map_or(0, count_bytes);
            }
            check_limit("the size of a request's changed pages", self.kept_bytes, MAX_KEPT_BYTES)?;
            self.memory.add_bytes(self.kept_bytes.saturating_sub(self.charged_kept_bytes))?;
            self.charged_kept_bytes = self.charged_kept_bytes.max(self.kept_bytes);
            changed.append(&mut batch);
            if has_more {
                batch = self.read_more_pages().await?;
            }
        }
        self.kept_count += 1;
        self.kept_bytes -= replaced_bytes;
        self.kept_state = next_state;
        let mut pages = self.runner.lock_pages();
        pages.overlay.truncate_pages(page_count);
        pages.overlay.replace_pages(changed);
        pages.applied_page_count = pages.applied_page_count.min(page_count);
        pages.snapshot.page_count = page_count;
        // Versions are hashes, so no snapshot has this one.
        let version =
            next_state.map_or(pages.snapshot.version.wrapping_add(1), StateDigest::get_version);
        pages.snapshot.version = version;
        drop(pages);
        self.runner.confirm_changes(version);
        Ok(())
    }
}
