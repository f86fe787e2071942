//! Takes one write from a request to its decision.
//!
//! Everything that can wait happens here, off the volume's serial path: predecessors, the outcome
//! lookup, decoding pages and warming the cache.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use lazypage_core::{
    Access, Digest, ErrorKind, Lsn, Outcome, Result, SnapshotHash, VolumeId, error,
    script::Script,
    wire::{Frame, PageCommit, SnapshotInfo, WriteRef},
};
use lazypage_script::{RunMode, RunOptions, Sandbox};
use lazypage_shard::VolumeHead;

use super::{Context, pages::prepare_pages};
use crate::{
    blocking::run_blocking,
    prefetch::{TracingSource, trace_scripts},
    request::check_script_size,
    sequencer::{Action, PreparedPages, Sequencer, Submission, TicketUse, Verdict, WriteIdentity},
};

/// A write with no creation LSN counts as new up to this age by the device's clock. Outcome records
/// are kept for 45 days or more, which leaves 38 days for that clock's error.
const MAX_UNDATED_AGE: Duration = Duration::from_secs(7 * 24 * 60 * 60);
/// After this many warm-ups, a script fetches its pages on the serial path, so that it finishes
/// even if its pages do not fit the cache together.
const MAX_WARM_UP_COUNT: u32 = 2;
/// Well below the time after which a device hedges an unanswered request.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// The limits of an administrator's script under a reservation, which may build an index on the
/// largest volume.
const MIGRATION_SANDBOX: Sandbox = Sandbox {
    max_cpu_time: Duration::from_secs(3600),
    max_memory_bytes: 1 << 30,
    max_output_bytes: lazypage_core::limits::MAX_OUTCOME_ROWS_BYTES,
    max_dirty_bytes: 64 << 30,
    max_temporary_bytes: 128 << 30,
};

/// What a write asks for.
pub enum Intent {
    /// With `follows_refusal`, a base that no earlier write has made will never exist.
    Pages {
        commit: PageCommit,
        follows_refusal: bool,
    },
    Script(Arc<Script>),
    Restore {
        to_lsn: Lsn,
        base_lsn: Lsn,
    },
    /// A write that it requires was refused.
    Blocked(WriteRef),
    /// Its expectations could not be recorded.
    Refused(lazypage_core::Error),
}

/// What decides how a script is run.
#[derive(Clone, Copy)]
struct Attempt {
    warm_up_count: u32,
    has_ticket: bool,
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

/// Submits the writes of one request, all to one sequencer, so that each chains on the last.
pub struct Writer<'a> {
    context: &'a Context<'a>,
    volume_id: VolumeId,
    pub sequencer: Arc<Sequencer>,
}

impl<'a> Writer<'a> {
    /// Fails unless this node leads the volume's shard.
    pub fn open(context: &'a Context<'a>, volume_id: VolumeId) -> Result<Self> {
        let sequencer = context.node.sequencers.get_sequencer(context.shard, volume_id)?;
        Ok(Self { context, volume_id, sequencer })
    }

    /// Waits until an earlier write is decided, and returns whether it succeeded.
    pub async fn wait_for_predecessor(&self, reference: WriteRef) -> Result<bool> {
        if let Some(is_success) = self.sequencer.find_decision(reference.id) {
            return Ok(is_success);
        }
        let lookup = self.context.shard.find_outcome(self.volume_id, reference).await;
        match lookup.map(|lookup| lookup.record) {
            Ok(Some(record)) => return Ok(!matches!(record.outcome, Outcome::Refused(_))),
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => return Ok(false),
            result => result?,
        };
        let decision = self.sequencer.wait_for_decision(reference.id);
        self.wait_in_queue(decision).await.ok_or_else(|| {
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
        let Context { node, shard, claims, .. } = self.context;
        let reference = match intent {
            Intent::Script(script) => bound_creation(reference, script, node.clock.read_time_ms()),
            _ => reference,
        };
        let mut attempt = Attempt { warm_up_count: 0, has_ticket: ticket.is_some() };
        loop {
            // The head is read before the lookup: if it is past a strict write's base and the
            // lookup finds nothing, another write holds base + 1 for good.
            let head = shard.get_head(self.volume_id)?;
            let lookup = shard.find_outcome(self.volume_id, reference).await?;
            if let Some(record) = lookup.record {
                if record.digest == digest {
                    return Ok(record.outcome.into());
                }
                let id = reference.id;
                let error = error!(TransactionIdReused, "a different write has the id {id}");
                return Ok(Outcome::Refused(error).into());
            }
            let action = match self.prepare_action(head, reference, intent, attempt).await {
                Ok(Some(action)) => action,
                Ok(None) => continue,
                Err(error) => match error.kind {
                    ErrorKind::StaleSnapshot => return Ok(Outcome::Refused(error).into()),
                    kind if is_final_refusal(kind) => Action::Refuse(error),
                    _ => return Err(error),
                },
            };
            let identity = WriteIdentity {
                transaction_id: reference.id,
                digest,
                device: claims.device.clone(),
                time_ms: node.clock.read_time_ms(),
            };
            let searched_count = lookup.outcome_count;
            let submission = Submission { identity, searched_count, ticket, action };
            let verdict = self.sequencer.submit_write(submission);
            match (self.wait_in_queue(verdict).await?, intent) {
                (Verdict::Decided { outcome, applied }, _) => {
                    return Ok(Decision { outcome, applied });
                }
                (Verdict::Superseded { outcome_count }, _) => {
                    self.wait_until_applied(outcome_count).await?;
                    self.check_sequencer_is_current()?;
                }
                (Verdict::PageMiss, Intent::Script(script)) => {
                    attempt.warm_up_count += 1;
                    self.warm_pages(script.clone()).await?;
                }
                (Verdict::PageMiss, _) => return Err(error!(Internal, "a page commit missed")),
            }
        }
    }

    /// Waits for `event` without the permit. While other writes commit, it tells the device so.
    async fn wait_in_queue<T>(&self, event: impl Future<Output = T>) -> T {
        let mut event = std::pin::pin!(self.context.permit.wait_without_permit(event));
        loop {
            let applied_count = self.sequencer.get_applied_count();
            if let Ok(value) = tokio::time::timeout(PROGRESS_INTERVAL, &mut event).await {
                return value;
            }
            if self.sequencer.get_applied_count() > applied_count {
                // A failure means that the call is cancelled, which ends this request.
                let _ = self.context.sink.send_frame(&Frame::Progress).await;
            }
        }
    }

    async fn wait_until_applied(&self, outcome_count: u64) -> Result<()> {
        let applied = self.sequencer.wait_until_applied(outcome_count);
        self.context.permit.wait_without_permit(applied).await
    }

    /// Fails if another leader has written the volume, since retrying here could then never end.
    fn check_sequencer_is_current(&self) -> Result<()> {
        let current =
            self.context.node.sequencers.get_sequencer(self.context.shard, self.volume_id)?;
        if !Arc::ptr_eq(&current, &self.sequencer) {
            return Err(error!(Unavailable, "the leader of volume {} changed", self.volume_id));
        }
        Ok(())
    }

    /// Returns `None` if the head moved meanwhile, so that the write must be looked up again.
    async fn prepare_action(
        &self,
        head: VolumeHead,
        reference: WriteRef,
        intent: &Intent,
        attempt: Attempt,
    ) -> Result<Option<Action>> {
        let (shard, base) = (self.context.shard, head.snapshot);
        let (base_lsn, base_hash) = match intent {
            Intent::Script(script) => {
                return self.prepare_script(head, script, attempt).map(Some);
            }
            Intent::Refused(error) => return Ok(Some(Action::Refuse(error.clone()))),
            Intent::Blocked(required) => {
                return Err(error!(Blocked, "the required write {} did not succeed", required.id));
            }
            Intent::Pages { commit, .. } => (commit.base_lsn, commit.base_hash),
            Intent::Restore { base_lsn, .. } => (*base_lsn, None),
        };
        if base_lsn > base.id.lsn {
            // The base may be a pending commit of the same device.
            self.wait_until_applied(self.sequencer.get_outcome_count()).await?;
            shard.read_barrier().await?;
            if shard.get_head(self.volume_id)?.snapshot != base {
                return Ok(None);
            }
            // Every earlier write of the device has its final outcome, and none made this base.
            if base_hash.is_some() && matches!(intent, Intent::Pages { follows_refusal: true, .. })
            {
                return Err(error!(StaleSnapshot, "base {base_lsn} belongs to a refused write"));
            }
        }
        check_base(base, base_lsn, base_hash)?;
        let prepared = match intent {
            Intent::Restore { to_lsn, .. } => {
                let change = shard.prepare_restore(self.volume_id, reference.id, *to_lsn, base_lsn);
                change.await.and_then(|change| PreparedPages::from_change(base, change))
            }
            Intent::Pages { commit, .. } => prepare_pages(shard, base, reference.id, commit).await,
            Intent::Script(_) | Intent::Blocked(_) | Intent::Refused(_) => {
                unreachable!("these have returned above")
            }
        };
        // A duplicate of this write may have committed, which expires its base and its chunks.
        if prepared.is_err() && shard.get_head(self.volume_id)?.snapshot != base {
            return Ok(None);
        }
        Ok(Some(Action::CommitPages(Box::new(prepared?))))
    }

    fn prepare_script(
        &self,
        head: VolumeHead,
        script: &Arc<Script>,
        attempt: Attempt,
    ) -> Result<Action> {
        check_script_size(script)?;
        let access = self.context.claims.access;
        if let Some(minimum) = head.minimum_user_version
            && script.user_version.map_or(access < Access::Admin, |version| version < minimum)
        {
            let version = script.user_version.map_or("none".into(), |version| version.to_string());
            return Err(error!(
                SchemaOutdated,
                "the script's user_version is {version}, and the volume requires {minimum}"
            ));
        }
        let is_migration = access == Access::Admin && attempt.has_ticket;
        let options = RunOptions {
            deny_ddl: access < Access::Write,
            sandbox: is_migration.then_some(MIGRATION_SANDBOX),
            ..RunMode::Verify.into()
        };
        let may_fetch = is_migration || attempt.warm_up_count >= MAX_WARM_UP_COUNT;
        Ok(Action::RunScript { script: script.clone(), options: Box::new(options), may_fetch })
    }

    /// Runs the script on the applied head, only to bring its pages into memory.
    async fn warm_pages(&self, script: Arc<Script>) -> Result<()> {
        metrics::counter!("lazypage_executor_warm_ups_total").increment(1);
        let source = TracingSource::new(self.context.shard.open_head(self.volume_id)?);
        let trace = run_blocking(move || trace_scripts(source, &[], std::slice::from_ref(&script)));
        match trace.await {
            Err(error) if error.kind != ErrorKind::SnapshotExpired => Err(error),
            _ => Ok(()),
        }
    }
}

/// Dates an old write that was queued before its replica's first sync to LSN 0. It may have been
/// sent before, so if any outcome record has expired, its outcome is unknown.
fn bound_creation(reference: WriteRef, script: &Script, now_ms: u64) -> WriteRef {
    let is_old = Duration::from_millis(now_ms.saturating_sub(script.time_ms)) > MAX_UNDATED_AGE;
    WriteRef { created_lsn: reference.created_lsn.or(is_old.then_some(0)), ..reference }
}

fn check_base(head: SnapshotInfo, base_lsn: Lsn, base_hash: Option<SnapshotHash>) -> Result<()> {
    let head_lsn = head.id.lsn;
    if base_lsn > head_lsn {
        return Err(error!(SnapshotNotFound, "base {base_lsn} is past the head {head_lsn}"));
    }
    if base_lsn < head_lsn || base_hash.is_some_and(|hash| hash != head.id.hash) {
        return Err(error!(
            StaleSnapshot,
            "base {base_lsn} is not the latest snapshot, {head_lsn}"
        ));
    }
    Ok(())
}

/// Returns whether a failed preparation is the write's own fault, and so is recorded.
fn is_final_refusal(kind: ErrorKind) -> bool {
    use ErrorKind::*;
    matches!(
        kind,
        Blocked
            | SchemaOutdated
            | LimitExceeded
            | InvalidArgument
            | SnapshotNotFound
            | SnapshotExpired
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_write_without_a_creation_lsn_is_checked_against_the_record_floor() {
        let (script, limit_ms) = (Script::default(), MAX_UNDATED_AGE.as_millis() as u64);
        for (created_lsn, now_ms, expected) in [
            (None, limit_ms, None),
            (None, limit_ms + 1, Some(0)),
            (Some(9), limit_ms + 1, Some(9)),
        ] {
            let reference = WriteRef { created_lsn, ..WriteRef::default() };
            assert_eq!(bound_creation(reference, &script, now_ms).created_lsn, expected);
        }
    }
}
