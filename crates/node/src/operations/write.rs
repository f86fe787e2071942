//! Takes one write from a request to its decision.
//!
//! Everything that can wait happens off the volume's serial path: predecessors, the outcome lookup,
//! decoding pages and warming the cache.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use lazypage_core::{
    Digest, Error, ErrorKind, Lsn, Outcome, Result, TransactionId, VolumeId, bail,
    count_memory_bytes, error,
    script::{Conflict, Script},
    wire::{PageCommit, WriteRef},
};
use lazypage_sequencer::{
    Disposition, Submission, TicketUse,
    rules::{
        UNKNOWN_USER_VERSION, answer_duplicate, check_base, check_user_version, is_final_refusal,
    },
};
use lazypage_shard::VolumeHead;

use super::{Context, pages::prepare_pages};
use crate::sequencer::{
    Action, Decision, PreparedPages, RecordingGuard, Sequencer, TokenBasis, TurnResult, WriteView,
    find_token_conflict,
};

/// What a write asks for.
pub enum Intent {
    Pages(Box<PageCommit>),
    Script {
        script: Arc<Script>,
        view: WriteView,
    },
    Restore {
        to_lsn: Lsn,
        base_lsn: Lsn,
    },
    /// It is refused, unless it already has an outcome.
    Refused(Error),
    /// It stays undecided, unless it already has an outcome.
    Undecided(Error),
}

/// Why a `checked` script can run on the head before it has been recorded.
#[derive(Clone, Copy)]
pub enum RecordingShortcut {
    /// The head with this LSN is exactly what its device saw.
    SameHead(Lsn),
    /// Its expectations lack only the values of parent rows, which matter only to a run that fails.
    WithoutParents,
}

/// Submits the writes of one request, all to one sequencer, so that each chains on the last.
pub struct Writer<'a> {
    pub(super) context: &'a Context<'a>,
    pub(super) volume_id: VolumeId,
    pub sequencer: Arc<Sequencer>,
    /// The size of the latest outcome, which is charged to the request before its next write.
    uncharged_bytes: AtomicUsize,
}

impl<'a> Writer<'a> {
    /// Fails unless this node leads the volume's shard.
    pub fn open(context: &'a Context<'a>, volume_id: VolumeId) -> Result<Self> {
        let sequencer = context.node.sequencers.get_sequencer(context.shard, volume_id)?;
        Ok(Self { context, volume_id, sequencer, uncharged_bytes: 0.into() })
    }

    /// Returns the disposition of a write that is decided. An unknown outcome counts as a refusal.
    pub async fn find_disposition(&self, reference: WriteRef) -> Result<Option<Disposition>> {
        if let Some(disposition) = self.sequencer.find_decision(reference.id) {
            return Ok(Some(disposition));
        }
        match self.context.shard.find_outcome(self.volume_id, reference).await {
            Ok(lookup) => Ok(lookup.record.map(|record| Disposition::from(&record.outcome))),
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => Ok(Some(Disposition::Refusal)),
            Err(error) => Err(error),
        }
    }

    /// Returns whether the write has an applied outcome that is no refusal. It waits for a pending one.
    pub async fn has_succeeded(&self, reference: WriteRef) -> Result<bool> {
        let has_succeeded = self.find_disposition(reference).await? == Some(Disposition::Success);
        if has_succeeded && self.sequencer.find_decision(reference.id).is_some() {
            let applied = self.wait_until_applied(self.sequencer.get_head().outcome_count);
            self.wait_in_queue(applied, || true).await?;
        }
        Ok(has_succeeded)
    }

    /// Waits until no other request is recording or deciding the write `id`, or for a timeout.
    pub async fn lock_recording(&self, id: TransactionId) -> Option<RecordingGuard<'_>> {
        self.wait_in_queue(self.sequencer.recording_locks.lock_write(id), || true).await
    }

    /// Waits until an earlier write is decided, and returns its disposition.
    pub async fn wait_for_predecessor(&self, reference: WriteRef) -> Result<Disposition> {
        if let Some(disposition) = self.find_disposition(reference).await? {
            return Ok(disposition);
        }
        let decision = self.sequencer.wait_for_decision(reference.id);
        let decision = self.wait_in_queue(decision, || self.sequencer.has_arrived(reference.id));
        decision.await.ok_or_else(|| {
            error!(Unavailable, "the earlier write {} has not arrived", reference.id)
        })
    }

    /// Returns the recorded outcome of the write, or decides it. After an error it is undecided.
    pub async fn decide_write(
        &self,
        reference: WriteRef,
        digest: Digest,
        intent: &Intent,
        ticket: Option<TicketUse>,
    ) -> Result<Decision> {
        let decision = self.try_decide_write(reference, digest, intent, ticket, None).await?;
        Ok(decision.expect("only a write with a shortcut needs a recording"))
    }

    /// Like [`Self::decide_write`]. With `shortcut`, `intent` is a `checked` script that is not
    /// recorded, and the result is `None` unless an inline run can decide it.
    pub async fn try_decide_write(
        &self,
        mut reference: WriteRef,
        digest: Digest,
        intent: &Intent,
        ticket: Option<TicketUse>,
        shortcut: Option<RecordingShortcut>,
    ) -> Result<Option<Decision>> {
        let Context { shard, claims, .. } = self.context;
        // The first write of a request is never refused for the memory of outcomes.
        self.context.memory.add_result_bytes(self.uncharged_bytes.swap(0, Relaxed))?;
        loop {
            // The head is read before the lookup: if it is past a strict write's base and the
            // lookup finds nothing, another write holds base + 1 for good.
            let head = shard.get_head(self.volume_id)?;
            let lookup = shard.find_outcome(self.volume_id, reference).await?;
            if let Some(record) = lookup.record {
                let outcome =
                    answer_duplicate(self.context.redact_record(record, Some(digest)), digest);
                return Ok(Some(self.count_decision(outcome.into())));
            }
            let user_version = self.find_user_version(head, reference, intent).await?;
            let submission = Submission {
                transaction_id: reference.id,
                digest,
                device: claims.device.clone(),
                searched_count: lookup.outcome_count,
                has_searched_all_layers: reference.is_supplied,
                user_version,
                is_undated: matches!(intent, Intent::Script { view, .. } if view.is_undated),
                ticket,
            };
            let turn_result = match intent {
                _ if let Err(error) =
                    check_user_version(user_version, head.minimum_user_version) =>
                {
                    if shortcut.is_some() {
                        // The recording fills in a missing version.
                        return Ok(None);
                    }
                    self.submit_action(submission, Action::Refuse(error)).await
                }
                Intent::Script { script, view } => {
                    self.submit_script(submission, reference, script.clone(), view, shortcut).await
                }
                Intent::Refused(error) => {
                    self.submit_action(submission, Action::Refuse(error.clone())).await
                }
                Intent::Undecided(error) => Err(error.clone()),
                Intent::Pages(_) | Intent::Restore { .. } => {
                    let action = match Box::pin(self.prepare_commit(head, reference, intent)).await
                    {
                        Ok(Some(pages)) => Action::CommitPages(Box::new(pages)),
                        Ok(None) => continue,
                        Err(error) if is_final_refusal(error.kind) => Action::Refuse(error),
                        Err(error) if error.kind == ErrorKind::StaleSnapshot => {
                            return Ok(Some(Outcome::Refused(error).into()));
                        }
                        Err(error) => return Err(error),
                    };
                    self.submit_action(submission, action).await
                }
            };
            // The minimum has risen while the write waited.
            if turn_result.as_ref().is_err_and(|error| error.kind == ErrorKind::SchemaOutdated) {
                continue;
            }
            match turn_result? {
                TurnResult::Decided(decision) => return Ok(Some(self.count_decision(decision))),
                TurnResult::NeedsRecording => return Ok(None),
                TurnResult::Superseded { outcome_count } => {
                    self.wait_until_applied(outcome_count).await?;
                    self.check_sequencer_is_current()?;
                    // If it was decided here, its record may precede its stated creation.
                    reference.is_supplied |= self.sequencer.find_decision(reference.id).is_some();
                }
                TurnResult::Interrupted(..)
                | TurnResult::NeedsRowCheck(_)
                | TurnResult::RunAgain
                | TurnResult::Turn(_) => {
                    unreachable!("scripts handle these")
                }
            }
        }
    }

    /// Counts the memory of an outcome, which the request keeps until it is sent.
    fn count_decision(&self, decision: Decision) -> Decision {
        self.uncharged_bytes.fetch_add(count_memory_bytes(&decision.outcome), Relaxed);
        decision
    }

    /// Returns the version that the volume's minimum applies to, unless the write is exempt.
    async fn find_user_version(
        &self,
        head: VolumeHead,
        reference: WriteRef,
        intent: &Intent,
    ) -> Result<Option<i32>> {
        let stated_version = match intent {
            Intent::Script { script, .. } => script.user_version,
            Intent::Pages(commit) => return Ok(commit.user_version),
            _ => return Ok(None),
        };
        // A device that lacks page 0 states none.
        let (None, Some(_), Some(lsn)) =
            (stated_version, head.minimum_user_version, reference.created_lsn)
        else {
            return Ok(stated_version.or(Some(UNKNOWN_USER_VERSION)));
        };
        match Box::pin(self.read_user_version(lsn)).await {
            Err(error) if is_final_refusal(error.kind) => Ok(Some(UNKNOWN_USER_VERSION)),
            version => version.map(Some),
        }
    }

    async fn read_user_version(&self, lsn: Lsn) -> Result<i32> {
        const USER_VERSION_OFFSET: usize = 60;
        let view = self.context.shard.open_snapshot(self.volume_id, lsn).await?;
        if view.get_info().page_count == 0 {
            return Ok(0);
        }
        let pages = view.read_raw_pages(&[0]).await?;
        let field = pages[0].bytes.get(USER_VERSION_OFFSET..).and_then(|bytes| bytes.first_chunk());
        Ok(field.map_or(0, |bytes| i32::from_be_bytes(*bytes)))
    }

    pub(super) async fn submit_action(
        &self,
        submission: Submission,
        action: Action,
    ) -> Result<TurnResult> {
        self.wait_in_queue(self.sequencer.submit_write(submission, action), || true).await
    }

    /// Submits [`Action::TakeTurn`], for a write whose earlier work must not be lost. If only its outcome
    /// lookup has become too old, this repeats the lookup, and updates `submission`.
    pub(super) async fn request_turn(
        &self,
        submission: &mut Submission,
        reference: WriteRef,
    ) -> Result<TurnResult> {
        loop {
            let turn_result = self.submit_action(submission.clone(), Action::TakeTurn).await?;
            let TurnResult::Superseded { outcome_count } = turn_result else {
                return Ok(turn_result);
            };
            if self.sequencer.find_decision(reference.id).is_some() {
                return Ok(turn_result);
            }
            self.wait_until_applied(outcome_count).await?;
            self.check_sequencer_is_current()?;
            let lookup = self.context.shard.find_outcome(self.volume_id, reference).await?;
            if lookup.record.is_some() {
                return Ok(turn_result);
            }
            submission.searched_count = lookup.outcome_count;
        }
    }

    /// Waits for `event`, and reports progress unless the log is stalled: while writes are being
    /// applied, or while none is pending and the event `is_expected`.
    fn wait_in_queue<T>(
        &self,
        event: impl Future<Output = T>,
        is_expected: impl Fn() -> bool,
    ) -> impl Future<Output = T> {
        let mut applied_count = self.sequencer.get_applied_count();
        let is_advancing = move || {
            let earlier_count =
                std::mem::replace(&mut applied_count, self.sequencer.get_applied_count());
            applied_count > earlier_count
                || (applied_count == Some(self.sequencer.get_head().outcome_count)
                    && self.context.shard.get_status().is_serving
                    && is_expected())
        };
        self.context.wait_with_progress(event, is_advancing)
    }

    pub(super) async fn wait_until_applied(&self, outcome_count: u64) -> Result<()> {
        self.sequencer.wait_until_applied(outcome_count).await
    }

    /// Fails if another leader has written the volume, since retrying here could then never end.
    pub(super) fn check_sequencer_is_current(&self) -> Result<()> {
        let current =
            self.context.node.sequencers.get_sequencer(self.context.shard, self.volume_id)?;
        if !Arc::ptr_eq(&current, &self.sequencer) {
            bail!(Unavailable, "the leader of volume {} changed", self.volume_id);
        }
        Ok(())
    }

    /// Fails with `Conflict` if a row of the read token of `commit` is replaced.
    async fn check_token_rows(&self, commit: &PageCommit) -> Result<()> {
        let mut bases = Vec::new();
        for (index, basis) in &commit.token_bases {
            basis.check_size()?;
            // Pages have no time of their queries, so a basis without a volume id counts as current.
            bases.push(TokenBasis { query_index: *index, basis, time_ms: u64::MAX });
        }
        match find_token_conflict(&self.sequencer, bases).await? {
            Some(conflict) => {
                Err(Conflict { checked_lsn: Some(commit.base_lsn), ..conflict }.into())
            }
            None => Ok(()),
        }
    }

    /// Returns `None` if the head moved meanwhile, so that the write must be looked up again.
    async fn prepare_commit(
        &self,
        head: VolumeHead,
        reference: WriteRef,
        intent: &Intent,
    ) -> Result<Option<PreparedPages>> {
        let (shard, base) = (self.context.shard, head.snapshot);
        let (base_lsn, base_hash) = match intent {
            Intent::Pages(commit) => (commit.base_lsn, commit.base_hash),
            Intent::Restore { base_lsn, .. } => (*base_lsn, None),
            _ => unreachable!("other intents have no base"),
        };
        if base_lsn > base.id.lsn {
            // The base may be a pending commit of the same device.
            self.wait_until_applied(self.sequencer.get_head().outcome_count).await?;
            shard.read_barrier().await?;
            if shard.get_head(self.volume_id)?.snapshot != base {
                return Ok(None);
            }
            // Every earlier write of the device has its final outcome, and none made this base.
            if base_hash.is_some() {
                bail!(StaleSnapshot, "base {base_lsn} has pages that were not committed");
            }
        }
        check_base(base.id, base_lsn, base_hash)?;
        let prepared = match intent {
            Intent::Restore { to_lsn, .. } => {
                // The snapshot may be from before the rebuild of its math indexes.
                self.context.node.math_checked_volume_ids.remove(&self.volume_id);
                let change = shard.prepare_restore(self.volume_id, reference.id, *to_lsn, base_lsn);
                change.await.and_then(|change| PreparedPages::from_change(base, change))
            }
            Intent::Pages(commit) => {
                self.check_token_rows(commit).await?;
                prepare_pages(self.context, base, reference.id, commit).await
            }
            _ => unreachable!("other intents have no base"),
        };
        // A duplicate of this write may have committed, which expires its base and its chunks.
        if prepared.is_err() && shard.get_head(self.volume_id)?.snapshot != base {
            return Ok(None);
        }
        prepared.map(Some)
    }
}
