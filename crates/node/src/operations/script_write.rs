//! Takes a `checked` or `script` write to its decision, and keeps its waits off the serial path.
//!
//! A short script runs inline on the uncommitted head. After a page miss it runs on the applied head
//! only to fetch its pages. A long script runs in a worker before it takes the turn, and again
//! during the turn only if it succeeded and the head has moved.

use std::{
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use lazypage_core::{
    Access, CompressedPage, ContentDigest, Error, ErrorKind, Result, TransactionId, bail, error,
    script::Script,
    wire::{Chunk, WriteRef},
};
use lazypage_executor::{RunMode, RunOptions, Sandbox, is_output_limit_error};
use lazypage_sequencer::Submission;
use lazypage_shard::{PageChange, SnapshotView};

use super::write::{RecordingShortcut, Writer};
use crate::{
    blocking::run_blocking,
    sandbox::{
        Attempt, Changes, Interruption, PageList, Priority, ScriptOutput, ScriptResult, SqlSession,
    },
    sequencer::{Action, RowCheck, ScriptRun, Turn, TurnResult, UncheckedRun, Verdict, WriteView},
};

/// After this many warm-ups a script goes to a worker, so that it finishes even if its pages do not
/// fit the cache together.
const MAX_WARM_UP_COUNT: u32 = 8;
/// The runs of a script in a worker that may each find another row rewritten or replaced.
const MAX_ROW_CHECK_COUNT: u32 = 8;
/// The same before its turn, where other commits can replace further rows during each run.
const MAX_EARLY_ROW_CHECK_COUNT: u32 = 2;
/// How long a script first keeps its worker while a reservation delays it. The time doubles up to
/// the maximum, which exceeds a device's reservation, so that a series of those cannot starve it.
const WORKER_HOLD_TIMES: RangeInclusive<Duration> =
    Duration::from_millis(250)..=Duration::from_secs(4);
/// While a script's pages are staged, a probe tells slow storage from one that accepts no put.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A probe may take this long, plus twice the duration of the one before the turn. It may wait behind
/// a chunk, but the volume's other writers must not reach their default timeout.
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);
const CHUNKS_IN_FLIGHT: usize = 8;
/// Only the owner of the turn stages a script's pages, so each upload can replace an interrupted one.
const UPLOAD_ID: TransactionId = TransactionId(*b"lazypage-scripts");

/// The limits of an administrator's script under a reservation, which may build an index on the
/// largest volume.
const MIGRATION_SANDBOX: Sandbox = Sandbox {
    max_cpu_time: Duration::from_secs(3600),
    max_memory_bytes: 1 << 30,
    max_output_bytes: lazypage_core::limits::MAX_OUTCOME_ROWS_BYTES,
    max_dirty_bytes: 64 << 30,
    max_temporary_bytes: 128 << 30,
};

/// How the inline attempts of a script have ended.
enum InlineResult {
    Finished(TurnResult),
    NeedsWorker,
    /// A penalty has prevented an attempt.
    Skipped,
}

fn describe_staging_failure(cause: Error) -> Error {
    error!(Unavailable, "cannot stage the script's pages: {cause}")
}

impl Writer<'_> {
    /// Returns `Decided`, `Superseded` or `NeedsRecording`. After an error the write is undecided.
    pub(super) async fn submit_script(
        &self,
        submission: Submission,
        reference: WriteRef,
        script: Arc<Script>,
        view: &WriteView,
        shortcut: Option<RecordingShortcut>,
    ) -> Result<TurnResult> {
        let (required_lsn, lacks_parents) = match shortcut {
            Some(RecordingShortcut::SameHead(lsn)) => (Some(lsn), false),
            Some(RecordingShortcut::WithoutParents) => (None, true),
            None => (None, false),
        };
        let access = self.context.claims.access;
        let is_migration = access == Access::Admin && submission.ticket.is_some();
        let options = RunOptions {
            deny_ddl: access < Access::Write,
            skip_row_guards: required_lsn.is_some(),
            table_permissions: self.context.claims.tables.as_deref().cloned(),
            sandbox: is_migration.then_some(MIGRATION_SANDBOX),
            ..RunMode::Verify.into()
        };
        let row_check = RowCheck::new(script.clone(), view);
        let run = Arc::new(ScriptRun {
            script,
            options,
            row_check,
            required_lsn,
            lacks_parents,
            is_unawaited: view.is_unawaited,
        });
        let is_skipped = match self.submit_inline(&submission, &run, Attempt::Immediate).await? {
            InlineResult::Finished(turn_result) => return Ok(turn_result),
            _ if shortcut.is_some() => return Ok(TurnResult::NeedsRecording),
            InlineResult::NeedsWorker => false,
            InlineResult::Skipped => true,
        };
        Box::pin(self.submit_long_script(submission, reference, &run, is_migration, is_skipped))
            .await
    }

    async fn submit_inline(
        &self,
        submission: &Submission,
        run: &Arc<ScriptRun>,
        attempt: Attempt,
    ) -> Result<InlineResult> {
        let penalties = &self.context.node.penalties;
        let owner = (self.volume_id, submission.device.as_str(), attempt);
        for _ in 0..=MAX_WARM_UP_COUNT {
            if !penalties.permits_attempt(owner, &run.script, Instant::now()) {
                return Ok(InlineResult::Skipped);
            }
            match self.submit_action(submission.clone(), Action::RunInline(run.clone())).await? {
                TurnResult::Interrupted(Interruption::LimitReached, duration) => {
                    penalties.charge_time(owner, &run.script, duration, Instant::now());
                    break;
                }
                // A pending commit was applied and superseded the view.
                TurnResult::Interrupted(Interruption::Fault(error), _)
                    if error.kind == ErrorKind::SnapshotExpired => {}
                TurnResult::Interrupted(Interruption::PageMiss(index), _) => {
                    match Box::pin(self.warm_pages(index, run)).await {
                        Err(Interruption::LimitReached) => break,
                        Err(Interruption::Fault(error))
                            if error.kind != ErrorKind::SnapshotExpired =>
                        {
                            return Err(error);
                        }
                        _ => {}
                    }
                }
                TurnResult::Interrupted(interruption, _) => return Err(interruption.into()),
                TurnResult::RunAgain => {}
                TurnResult::NeedsRowCheck(mut unchecked) => {
                    let verdict = self.check_rows(run, &mut unchecked).await?;
                    // Any other result needs a run on the head, whose lookup is now cached.
                    if let (Verdict::Confirmed, Err(error)) = (verdict, unchecked.result) {
                        penalties.record_complete_run(owner, &run.script, Instant::now());
                        if run.lacks_parents {
                            return Ok(InlineResult::Finished(TurnResult::NeedsRecording));
                        }
                        let refusal = Action::Refuse(error);
                        return self
                            .submit_action(submission.clone(), refusal)
                            .await
                            .map(InlineResult::Finished);
                    }
                }
                turn_result => {
                    penalties.record_complete_run(owner, &run.script, Instant::now());
                    return Ok(InlineResult::Finished(turn_result));
                }
            }
        }
        Ok(InlineResult::NeedsWorker)
    }

    async fn check_rows(&self, run: &ScriptRun, unchecked: &mut UncheckedRun) -> Result<Verdict> {
        let check = run.row_check.check_run(&self.sequencer, unchecked).boxed();
        self.context.wait_with_progress(check, || true).await
    }

    /// Runs the script in the worker of `session`, until it has assumed no wrong fate of a row.
    /// Returns `None` after `max_run_count` runs that have.
    async fn run_with_row_check(
        &self,
        session: &mut SqlSession<'_>,
        run: &ScriptRun,
        priority: Priority,
        max_run_count: u32,
    ) -> Result<Option<ScriptResult>, Interruption> {
        for _ in 0..max_run_count {
            let options = self.sequencer.complete_options(run);
            let mut result = session.run_in_worker(&run.script, &options, priority).await?;
            if run.is_unawaited && result.as_ref().is_err_and(is_output_limit_error) {
                let options =
                    RunOptions { discard_rows: true, ..self.sequencer.complete_options(run) };
                result = session.run_in_worker(&run.script, &options, priority).await?;
                result.iter_mut().for_each(|output| output.rows.is_truncated = true);
            }
            let mut unchecked = UncheckedRun {
                result,
                requested_rowids: session.take_requested_rowids(),
                lsn: session.get_info().id.lsn,
            };
            if self.check_rows(run, &mut unchecked).await? == Verdict::Confirmed {
                return Ok(Some(unchecked.result));
            }
        }
        Ok(None)
    }

    /// Brings the page `missed_index` into memory, and the others that the script is likely to read.
    async fn warm_pages(&self, missed_index: u32, run: &ScriptRun) -> Result<(), Interruption> {
        metrics::counter!("lazypage_executor_warm_ups_total").increment(1);
        let view = self.context.shard.open_head(self.volume_id)?;
        let mut session = SqlSession::new(self.context, view);
        if missed_index < session.get_info().page_count {
            session.fetch_page(missed_index).await?;
        }
        let options = RunOptions { discard_changes: true, ..self.sequencer.complete_options(run) };
        session.run_inline(&run.script, &options).await.map(drop)
    }

    /// Opens a snapshot that has every write that is decided so far.
    async fn open_decided_head(&self) -> Result<SnapshotView> {
        self.wait_until_applied(self.sequencer.get_head().outcome_count).await?;
        self.context.shard.open_head(self.volume_id)
    }

    /// The next leader runs the script again, so a run here ends with this node's term.
    async fn wait_for_leader_change(&self) -> Error {
        loop {
            tokio::time::sleep(Duration::from_millis(100)).await;
            if let Err(error) = self.check_sequencer_is_current() {
                return error;
            }
        }
    }

    /// An overdue put is no outage: on slow storage it may be the caller's own, and still succeed.
    async fn wait_for_storage_outage(&self) -> Error {
        loop {
            tokio::time::sleep(Duration::from_millis(100)).await;
            let mut faults = self.context.shard.list_storage_faults().into_iter();
            if let Some(fault) = faults.find(|it| it.blocks_readiness && it.step != "put") {
                return error!(Unavailable, "cannot stage the script's pages: {}", fault.message);
            }
        }
    }

    /// Waits until object storage accepts a put, and returns the duration of that.
    async fn probe_storage(&self) -> Result<Duration> {
        let start_time = tokio::time::Instant::now();
        tokio::select! {
            biased;
            result = self.context.shard.put_probe_object() => result.map_err(describe_staging_failure)?,
            error = self.wait_for_storage_outage() => return Err(error),
        }
        Ok(start_time.elapsed())
    }

    /// A `timeout` is no failure if `has_stored_chunk` was set during it.
    async fn wait_for_failed_probe(
        &self,
        timeout: Duration,
        has_stored_chunk: &AtomicBool,
    ) -> Error {
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            has_stored_chunk.store(false, Relaxed);
            match tokio::time::timeout(timeout, self.probe_storage()).await {
                Ok(Ok(_)) => {}
                Ok(Err(error)) => return error,
                Err(_) if has_stored_chunk.load(Relaxed) => {}
                Err(_) => {
                    return error!(
                        Unavailable,
                        "cannot stage the script's pages: a put of one byte took over {timeout:.1?}"
                    );
                }
            }
        }
    }

    /// With `is_skipped`, the script may be short, and runs inline if it gets no worker soon.
    async fn submit_long_script(
        &self,
        mut submission: Submission,
        reference: WriteRef,
        run: &Arc<ScriptRun>,
        is_migration: bool,
        is_skipped: bool,
    ) -> Result<TurnResult> {
        let view = self.context.shard.open_head(self.volume_id)?;
        let (mut session, mut result) = (SqlSession::new(self.context, view), None);
        // The worker comes first: the holders of all others may be waiting for the turn.
        if is_migration {
            session.start_dedicated_worker()?;
        } else {
            if is_skipped
                && !session.try_lease_worker(&run.script).await?
                && let InlineResult::Finished(turn_result) =
                    self.submit_inline(&submission, run, Attempt::Late).await?
            {
                return Ok(turn_result);
            }
            session.lease_worker().await?;
            self.context.node.sequencers.postpone_balancing(self.context.shard);
            session.replace_view(self.open_decided_head().await?);
            let early_runs = self.run_with_row_check(
                &mut session,
                run,
                Priority::Low,
                MAX_EARLY_ROW_CHECK_COUNT,
            );
            let first_run = tokio::select! {
                biased;
                output = early_runs => output,
                error = self.wait_for_leader_change() => return Err(error),
            };
            result = match first_run {
                // Later commits have superseded the view. The head stays during the turn.
                Err(Interruption::Fault(error)) if error.kind == ErrorKind::SnapshotExpired => None,
                result => result?,
            };
        }
        let mut probe_timeout = PROBE_TIMEOUT;
        if let Some(Ok(ScriptOutput { changes: Some(Changes { has_more: true, .. }), .. })) = result
        {
            // During an outage the script waits here, without the turn.
            let probe = Box::pin(self.probe_storage());
            probe_timeout += 2 * self.context.wait_with_progress(probe, || true).await?;
        }
        let mut hold_time = *WORKER_HOLD_TIMES.start();
        let mut turn = loop {
            let mut request = std::pin::pin!(self.request_turn(&mut submission, reference));
            let mut has_worker = true;
            let turn = loop {
                match tokio::time::timeout(hold_time, &mut request).await {
                    Ok(Ok(TurnResult::Turn(turn))) => break turn,
                    Ok(turn_result) => return turn_result,
                    // The reservation's holder may need the worker for its own reads.
                    Err(_) if !is_migration && self.sequencer.is_reserved() => {
                        session.release_worker();
                        has_worker = false;
                    }
                    Err(_) => {}
                }
            };
            // A refusal is final on any snapshot that follows the write's predecessors.
            let is_current = session.get_info().id == turn.head.snapshot.id;
            let is_usable = |output: &ScriptOutput| {
                is_current && (has_worker || !output.changes.as_ref().is_some_and(|it| it.has_more))
            };
            result = result.filter(|result| result.as_ref().ok().is_none_or(is_usable));
            if has_worker || result.is_some() {
                break turn;
            }
            turn.postpone_write();
            session.lease_worker().await?;
            hold_time = (2 * hold_time).min(*WORKER_HOLD_TIMES.end());
        };
        let result = match result {
            Some(result) => result,
            None => {
                session.replace_view(self.open_decided_head().await?);
                if session.get_info().id != turn.head.snapshot.id {
                    bail!(Unavailable, "the leader of volume {} changed", self.volume_id);
                }
                let runs = self.run_with_row_check(
                    &mut session,
                    run,
                    Priority::Normal,
                    MAX_ROW_CHECK_COUNT,
                );
                runs.await?.ok_or_else(|| {
                    error!(Unavailable, "the script has found further replaced rows in each of {MAX_ROW_CHECK_COUNT} runs")
                })?
            }
        };
        let decision = match result {
            Ok(ScriptOutput { rows, changes: Some(changes), .. }) if changes.has_more => {
                let has_stored_chunk = &AtomicBool::new(false);
                let stage =
                    Box::pin(self.stage_changes(&turn, &mut session, changes, has_stored_chunk));
                let change = tokio::select! {
                    biased;
                    change = self.context.wait_with_progress(stage, || true) => change?,
                    // The other writers need the turn, and no object storage.
                    error = self.wait_for_failed_probe(probe_timeout, has_stored_chunk),
                        if !is_migration => return Err(error),
                };
                turn.propose_commit(change, PageList::new(), rows)
            }
            result => turn.propose_result(result),
        };
        decision.map(TurnResult::Decided)
    }

    async fn stage_changes(
        &self,
        turn: &Turn,
        session: &mut SqlSession<'_>,
        Changes { page_count, pages, keys, .. }: Changes,
        has_stored_chunk: &AtomicBool,
    ) -> Result<PageChange> {
        let (shard, volume_id) = (self.context.shard, self.volume_id);
        let (transaction_id, base_lsn) = (UPLOAD_ID, turn.head.snapshot.id.lsn);
        let more_batches = stream::try_unfold(session, async |session| {
            let pages = session.read_more_pages().await?;
            Ok((!pages.is_empty()).then_some((pages, session)))
        });
        let expected_content = parking_lot::Mutex::new(ContentDigest::default());
        let upload_batch = async |(index, pages): (usize, Result<PageList>)| {
            let compress =
                |(index, page): (_, bytes::Bytes)| (index, CompressedPage::compress(&page));
            let (pages, content) = run_blocking(move || {
                let (pages, mut content) = (pages?, ContentDigest::default());
                pages.iter().for_each(|(index, page)| content.add_page(*index, page));
                Ok((pages.into_iter().map(compress).collect(), content))
            })
            .await?;
            expected_content.lock().add_digest(content);
            let chunk = Chunk { transaction_id, base_lsn, index: index as u32, pages };
            shard
                .stage_chunk(volume_id, chunk)
                .await
                .inspect(|()| has_stored_chunk.store(true, Relaxed))
        };
        let upload = async {
            let batches = stream::iter([Ok(pages)]).chain(more_batches).enumerate();
            let uploads = batches.map(upload_batch).buffer_unordered(CHUNKS_IN_FLIGHT).boxed();
            let chunk_count = uploads.try_fold(0, async |count, ()| Ok(count + 1)).await?;
            shard.seal_chunks(volume_id, transaction_id, base_lsn, chunk_count).await
        };
        let staged = upload.await.map_err(describe_staging_failure)?;
        let content = staged.get_content_digest();
        if content != *expected_content.lock() {
            bail!(Unavailable, "another upload has replaced a chunk of the script's pages");
        }
        Ok(PageChange { page_count, content, keys, staged: Some(staged), ..PageChange::default() })
    }
}
