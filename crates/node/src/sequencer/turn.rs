//! The serial path of a volume: decides one write on the uncommitted head, and proposes its entry.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use lazypage_core::{
    CompressedPage, Error, Lsn, Outcome, PageDelta, Result, SnapshotHash,
    script::{Rows, Script},
    wire::SnapshotInfo,
};
use lazypage_executor::RunOptions;
use lazypage_sequencer::{Effect, Entry, Head, rules::check_base};
use lazypage_shard::{PageChange, WriteProposal};

use super::{RowCheck, Sequencer, UncheckedRun, Verdict};
use crate::sandbox::{Changes, Interruption, PageList, ScriptResult, describe_snapshot};

/// The turn waits for the log while pending commits hold more uncompressed bytes than this.
const MAX_PENDING_BYTES: usize = 64 << 20;
/// One page version in this many is logged whole, which bounds the deltas that a read applies.
const WHOLE_PAGE_PERIOD: u8 = 32;
/// The log gets a commit up to this size without zstd, which costs more than the bytes that it saves.
const MAX_UNCOMPRESSED_BYTES: usize = 64 << 10;

/// Validated pages built on one snapshot.
pub struct PreparedPages {
    pub base_lsn: Lsn,
    pub base_hash: Option<SnapshotHash>,
    pub change: PageChange,
    /// The same pages as `change.pages`.
    pub uncompressed: PageList,
    pub rows: Rows,
}

impl PreparedPages {
    /// Wraps a change that the shard built on `base`.
    pub fn from_change(base: SnapshotInfo, change: PageChange) -> Result<Self> {
        let uncompressed = (change.pages.iter())
            .map(|(index, page)| Ok((*index, page.decompress(base.page_size)?)))
            .collect::<Result<_>>()?;
        let (base_lsn, base_hash) = (base.id.lsn, Some(base.id.hash));
        Ok(Self { base_lsn, base_hash, change, uncompressed, rows: Rows::default() })
    }
}

/// A script, and how to run it.
pub struct ScriptRun {
    pub script: Arc<Script>,
    pub options: RunOptions,
    pub row_check: RowCheck,
    /// The script has no expectations yet, and so may run only on this snapshot.
    pub required_lsn: Option<Lsn>,
    /// A failure is not final, since a recording may add the parent rows that prevent it.
    pub lacks_parents: bool,
    /// See [`super::WriteView::is_unawaited`].
    pub is_unawaited: bool,
}

/// What a write does once it has the turn.
pub enum Action {
    CommitPages(Box<PreparedPages>),
    RunInline(Arc<ScriptRun>),
    /// Records a refusal, which makes it final.
    Refuse(Error),
    /// Hands the turn to the request.
    TakeTurn,
}

/// An outcome that is final, and may be revealed, once `applied` succeeds.
pub struct Decision {
    pub outcome: Outcome,
    pub applied: BoxFuture<'static, Result<()>>,
}

impl From<Outcome> for Decision {
    fn from(outcome: Outcome) -> Self {
        Self { outcome, applied: async { Ok(()) }.boxed() }
    }
}

/// The answer of the serial path.
pub enum TurnResult {
    Decided(Decision),
    /// The write must be looked up again once this many writes are applied: one of them has its id,
    /// or supersedes its base.
    Superseded {
        outcome_count: u64,
    },
    /// The inline run has no result. It took this much CPU time.
    Interrupted(Interruption, Duration),
    /// The inline run is not decided, because its row check needs a layer or names a conflict's rows.
    NeedsRowCheck(Box<UncheckedRun>),
    /// The inline run assumed a wrong fate of a row.
    RunAgain,
    /// The head is not the `required_lsn` of the script, or it `lacks_parents` and has failed, or
    /// such a script needs a worker.
    NeedsRecording,
    /// The answer to [`Action::TakeTurn`].
    Turn(Turn),
}

/// The exclusive right to decide a volume's next write. Dropping it lets the others continue.
pub struct Turn {
    /// Absent once the turn has been finished.
    sequencer: Option<Arc<Sequencer>>,
    pub head: Head,
    /// Whether the next write has to wait until this one is applied.
    must_wait: bool,
    /// Whether the write was interrupted, and will be submitted again.
    will_return: bool,
}

impl Turn {
    pub(super) fn start(sequencer: Arc<Sequencer>) -> Self {
        let head = sequencer.get_head();
        Self { head, sequencer: Some(sequencer), must_wait: false, will_return: false }
    }

    fn get_sequencer(&self) -> &Arc<Sequencer> {
        self.sequencer.as_ref().expect("the turn is not finished")
    }

    /// Runs `action` without waiting. The caller runs the next write.
    pub(super) fn run_action(mut self, action: Action) -> Result<TurnResult> {
        let turn_result = match action {
            Action::TakeTurn => return Ok(TurnResult::Turn(self)),
            Action::Refuse(error) => self.propose_result(Err(error)).map(TurnResult::Decided),
            Action::RunInline(run) => self.run_inline(&run),
            Action::CommitPages(pages) => {
                let PreparedPages { base_lsn, base_hash, change, uncompressed, rows } = *pages;
                if check_base(self.head.snapshot.id, base_lsn, base_hash).is_ok() {
                    self.propose_commit(change, uncompressed, rows).map(TurnResult::Decided)
                } else {
                    Ok(TurnResult::Superseded { outcome_count: self.head.outcome_count })
                }
            }
        };
        self.will_return = matches!(
            turn_result,
            Ok(TurnResult::Interrupted(..)
                | TurnResult::NeedsRowCheck(_)
                | TurnResult::RunAgain
                | TurnResult::NeedsRecording)
        );
        self.finish();
        turn_result
    }

    /// Points the runner to the head: an applied snapshot, and the pages that it may lack.
    fn load_head(&self) -> Result<()> {
        let sequencer = self.get_sequencer();
        // The view is opened under the machine's lock, so it has every page that is pruned.
        let (view, applied_count) = sequencer.update_machine(|machine, _| {
            let view = sequencer.shard.open_head(self.head.snapshot.volume_id)?;
            let applied_count = machine.check_applied_head(view.get_info().id)?;
            Result::<_>::Ok((view, applied_count))
        })?;
        let runner = sequencer.runner.lock();
        let mut pages = runner.lock_pages();
        pages.overlay.prune_pages(applied_count);
        pages.snapshot = describe_snapshot(&self.head.snapshot);
        (pages.applied_page_count, pages.view) = (view.get_info().page_count, view);
        Ok(())
    }

    fn run_inline(&mut self, run: &ScriptRun) -> Result<TurnResult> {
        if run.required_lsn.is_some_and(|lsn| lsn != self.head.snapshot.id.lsn) {
            return Ok(TurnResult::NeedsRecording);
        }
        self.load_head()?;
        let options = self.get_sequencer().complete_options(run);
        let has_next_script = self.get_sequencer().machine.lock().has_queued_writes();
        let mut runner = self.get_sequencer().runner.lock();
        runner.reserves_worker = has_next_script;
        let result = match runner.run_script(&run.script, &options) {
            Ok(result) => result,
            Err(interruption) => return Ok(TurnResult::Interrupted(interruption, runner.cpu_time)),
        };
        let requested_rowids = std::mem::take(&mut runner.lock_pages().requested_rowids);
        drop(runner);
        let mut unchecked =
            UncheckedRun { result, requested_rowids, lsn: self.head.snapshot.id.lsn };
        if run.row_check.needs_check(&unchecked)
            && !(run.lacks_parents && unchecked.result.is_err())
        {
            let verdict = match run.row_check.searches_tables(self.get_sequencer(), &unchecked) {
                true => None,
                false => {
                    run.row_check.check_run(self.get_sequencer(), &mut unchecked).now_or_never()
                }
            };
            match verdict.transpose()? {
                Some(Verdict::Confirmed) => {}
                Some(Verdict::RunAgain) => return Ok(TurnResult::RunAgain),
                None => return Ok(TurnResult::NeedsRowCheck(Box::new(unchecked))),
            }
        }
        if run.lacks_parents && unchecked.result.is_err() {
            return Ok(TurnResult::NeedsRecording);
        }
        let decision = self.propose_loaded_result(unchecked.result)?;
        if matches!(decision.outcome, Outcome::Committed { .. }) {
            let version = describe_snapshot(&self.head.snapshot).version;
            self.get_sequencer().runner.lock().confirm_changes(version);
        }
        Ok(TurnResult::Decided(decision))
    }

    /// Proposes a refusal, or the whole result of a script that has run on the head.
    pub fn propose_result(&mut self, result: ScriptResult) -> Result<Decision> {
        self.load_head()?;
        self.propose_loaded_result(result)
    }

    fn propose_loaded_result(&mut self, result: ScriptResult) -> Result<Decision> {
        let output = match result {
            Ok(output) => output,
            Err(error) => return self.propose_entry(Effect::Refusal(error), None),
        };
        let Some(Changes { page_count, pages, has_more, keys }) = output.changes else {
            return self.propose_entry(Effect::Unchanged(output.rows), None);
        };
        assert!(!has_more, "a large change is staged");
        let change = self.encode_pages(page_count, &pages);
        let change = PageChange { keys, uncompressed: pages.clone(), ..change };
        self.propose_commit(change, pages, output.rows)
    }

    /// Encodes each of `pages` as a delta against the head if that is small, or whole.
    fn encode_pages(&self, page_count: u32, pages: &PageList) -> PageChange {
        let (sequencer, head) = (self.get_sequencer(), self.head.snapshot);
        let accepts_deltas = sequencer.shard.accepts_deltas(head.volume_id);
        let runner = sequencer.runner.lock();
        let base_pages = runner.lock_pages();
        let mut change = PageChange { page_count, ..PageChange::default() };
        let is_small = pages.len() * head.page_size.as_usize() <= MAX_UNCOMPRESSED_BYTES;
        for (index, page) in pages {
            change.content.add_page(*index, page);
            // The hash picks the whole versions at random, so no state is needed.
            let is_whole = (head.id.hash.0[0] ^ *index as u8).is_multiple_of(WHOLE_PAGE_PERIOD);
            let base = (accepts_deltas && !is_whole).then(|| base_pages.find_page(*index).ok());
            let base = base.flatten().filter(|base| !base.is_empty());
            let delta = base.and_then(|base| match is_small {
                true => PageDelta::encode_ranges(&base, page, page.len() / 2),
                false => PageDelta::encode(&base, page),
            });
            match delta.filter(|delta| delta.frame.len() < page.len() / 2) {
                Some(delta) => change.deltas.push((*index, delta)),
                // A new page is mostly zeros.
                None if is_small && *index < head.page_count => {
                    change.pages.push((*index, CompressedPage(page.clone())))
                }
                None => change.pages.push((*index, CompressedPage::compress(page))),
            }
        }
        change
    }

    /// Proposes `change`, which is built on the head. `uncompressed` are its pages that are not staged.
    pub fn propose_commit(
        &mut self,
        mut change: PageChange,
        uncompressed: PageList,
        rows: Rows,
    ) -> Result<Decision> {
        let PageChange { page_count, content, .. } = change;
        // Pending pages represent neither staged pages nor truncations.
        let is_representable =
            change.staged.is_none() && page_count >= self.head.snapshot.page_count;
        let keys = std::mem::take(&mut change.keys);
        let decision =
            self.propose_entry(Effect::Commit { page_count, content, keys, rows }, Some(change))?;
        let sequencer = self.get_sequencer();
        let applied_count = sequencer.get_applied_count().unwrap_or(0);
        let pending_bytes = {
            let runner = sequencer.runner.lock();
            let overlay = &mut runner.lock_pages().overlay;
            overlay.prune_pages(applied_count);
            if is_representable {
                overlay.insert_pages(self.head.outcome_count, uncompressed);
            }
            overlay.count_bytes()
        };
        self.must_wait = !is_representable || pending_bytes > MAX_PENDING_BYTES;
        Ok(decision)
    }

    /// After an error, nothing was proposed.
    fn propose_entry(&mut self, effect: Effect, change: Option<PageChange>) -> Result<Decision> {
        let sequencer = self.get_sequencer();
        let (term, volume_id) = (sequencer.term, self.head.snapshot.volume_id);
        // No failure can be reported between the machine's check and the proposal.
        let (outcome, head, result) = sequencer.update_machine(|machine, _| {
            let Entry { base, base_outcome_count, user_version, is_undated, record, transition } =
                machine.build_entry(effect, sequencer.clock.read_time_ms())?;
            let outcome = record.outcome.clone();
            let proposal = WriteProposal {
                term,
                volume_id,
                base,
                base_outcome_count,
                user_version,
                record,
                change,
                is_undated,
                catalog_changes: transition.catalog_changes.clone(),
            };
            let result = sequencer.shard.propose_write(proposal)?;
            machine.handle_proposed(transition);
            Result::<_>::Ok((outcome, machine.get_head(), result))
        })?;
        sequencer.watch_proposal(result);
        let applied = sequencer.wait_until_applied(head.outcome_count).boxed();
        self.head = head;
        Ok(Decision { outcome, applied })
    }

    /// Ends the turn of a write that is going to be submitted again.
    pub fn postpone_write(mut self) {
        self.will_return = true;
    }

    /// Ends the turn. The caller runs the next write.
    pub(super) fn finish(mut self) {
        self.release_sequencer();
    }

    /// Returns the sequencer if its next write can run now.
    fn release_sequencer(&mut self) -> Option<Arc<Sequencer>> {
        let sequencer = self.sequencer.take()?;
        if self.must_wait {
            let applied = sequencer.wait_until_applied(self.head.outcome_count);
            let turn = Self::start(sequencer);
            // A failure reaches this write through its decision, and all later ones directly.
            tokio::spawn(applied.map(|_| drop(turn)));
            return None;
        }
        if !sequencer.is_hot.load(Relaxed) && !sequencer.machine.lock().has_queued_writes() {
            sequencer.runner.lock().release_connection();
        }
        sequencer.update_machine(|machine, now| machine.finish_turn(self.will_return, now));
        Some(sequencer)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if self.sequencer.is_some() && std::thread::panicking() {
            // The pending pages may not match the head. A restart costs time, never an answer.
            std::process::abort();
        }
        self.release_sequencer().iter().for_each(Sequencer::start_task);
    }
}
