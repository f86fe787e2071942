//! Derives the expectations of `checked` writes in the exchange that carries them.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use lazypage_core::{
    Digest, Error, ErrorKind, Lsn, Outcome, Result, TransactionId, count_memory_bytes, error,
    script::Script,
    wire::{WriteGuard, WriteRef},
};
use lazypage_executor::RunOptions;
use lazypage_sequencer::{Disposition, TicketUse};
use lazypage_shard::SnapshotView;
use tokio::time::Instant;

use super::{
    Context,
    outbox::{Decisions, LoadedWrite},
    unsent_recordings::RecordingKey,
    write::{Intent, RecordingShortcut, Writer},
};
use crate::{
    sandbox::{Purpose, SqlSession},
    sequencer::{Decision, WriteView},
};

/// From this duration on, each finished script of a recording restarts the device's timeout.
const LONG_RECORDING_TIME: Duration = Duration::from_secs(1);

/// A script with its expectations. The error is final.
pub type Recording = Result<Box<Script>>;
/// By the id of the write.
pub type Recordings = HashMap<TransactionId, Recording>;

/// What the device saw before the writes of an exchange.
pub struct RecordingBase {
    pub lsn: Lsn,
    /// The device's writes that the snapshot lacks. Those without an outcome have their reference.
    pub prelude: Vec<(Option<WriteRef>, Script)>,
    /// The snapshot that is `lsn` with the leading writes of `prelude` that have an outcome.
    pub equivalent_lsn: Option<Lsn>,
}

/// Decides leading `writes` by one run each, without a recording. That is possible while each is in
/// `indexes`, has a [`RecordingShortcut`] and succeeds.
pub async fn commit_without_recording(
    writer: &Writer<'_>,
    writes: &[LoadedWrite],
    indexes: &[u16],
    base: &RecordingBase,
    ticket: Option<u64>,
) -> Decisions {
    let decided_count = base.prelude.iter().take_while(|(it, _)| it.is_none()).count();
    let base_lsn = if decided_count == 0 { Some(base.lsn) } else { base.equivalent_lsn };
    let ids = base.prelude[decided_count..].iter().map(|(it, _)| it.map(|it| it.id)).collect();
    let mut device_view: Option<(_, Vec<_>)> = base_lsn.zip(ids);
    let mut decisions = Decisions::new();
    for (index, write) in (0..).zip(writes).take_while(|(index, _)| indexes.contains(index)) {
        let ends_reservation = usize::from(index) + 1 == writes.len();
        let ticket = ticket.map(|ticket| TicketUse { ticket, ends_reservation });
        let decision = match try_commit(writer, write, base, device_view.as_ref(), ticket).await {
            Ok(Some(decision)) => decision,
            Ok(None) => break,
            Err(error) => {
                decisions.push((write.reference.id, Err(error)));
                break;
            }
        };
        match decision.outcome {
            Outcome::Committed { .. } => {
                device_view.iter_mut().for_each(|(_, ids)| ids.push(write.reference.id))
            }
            Outcome::Unchanged { .. } => {}
            // The device needs the recording. The usual path makes it, and finds this outcome.
            Outcome::Refused(_) => break,
        }
        decisions.push((write.reference.id, Ok(decision)));
    }
    decisions
}

/// Runs `write` if it has a shortcut. `device_view` is a snapshot and the commits that make it what
/// the device saw.
async fn try_commit(
    writer: &Writer<'_>,
    write: &LoadedWrite,
    base: &RecordingBase,
    device_view: Option<&(Lsn, Vec<TransactionId>)>,
    ticket: Option<TicketUse>,
) -> Result<Option<Decision>> {
    let Intent::Script { script, view } = &write.intent else { return Ok(None) };
    let head_lsn = writer.sequencer.get_head().snapshot.id.lsn;
    let device_view =
        device_view.filter(|(lsn, ids)| head_lsn.saturating_sub(*lsn) <= ids.len() as u64);
    // The row check of a recorded write starts at `base.lsn` at the latest.
    let lacks_only_parents =
        script.has_all_changes_recorded() && view.created_lsn.is_some_and(|lsn| lsn <= base.lsn);
    if !write.value_digests.is_empty() || (device_view.is_none() && !lacks_only_parents) {
        return Ok(None);
    }
    for earlier in write.after.iter().chain(&write.requires) {
        if writer.wait_for_predecessor(*earlier).await? != Disposition::Success {
            return Ok(None);
        }
    }
    let shortcut = match device_view.and_then(|(lsn, ids)| writer.sequencer.match_head(*lsn, ids)) {
        Some(lsn) => RecordingShortcut::SameHead(lsn),
        None if lacks_only_parents && has_prelude_succeeded(writer, base).await? => {
            RecordingShortcut::WithoutParents
        }
        None => return Ok(None),
    };
    let LoadedWrite { reference, digest, intent, .. } = write;
    writer.try_decide_write(*reference, *digest, intent, ticket, Some(shortcut)).await
}

/// Returns false if a write of the prelude may fail. Only a recording shows whether that blocks a later one.
async fn has_prelude_succeeded(writer: &Writer<'_>, base: &RecordingBase) -> Result<bool> {
    for reference in base.prelude.iter().filter_map(|(reference, _)| *reference) {
        if writer.find_disposition(reference).await? != Some(Disposition::Success) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns whether the `writes` at `indexes` are to be recorded. The first `decided_count` writes
/// have a decision. If not, this replaces their intents: each has an outcome, or stays undecided.
/// So a repeated request, or one whose predecessor is missing, runs no SQL. `recordings` receives those
/// of earlier refusals.
pub async fn check_before_recording(
    writer: &Writer<'_>,
    writes: &mut [LoadedWrite],
    decided_count: usize,
    indexes: &[u16],
    recordings: &mut Recordings,
) -> bool {
    let result = is_recording_needed(writer, writes, decided_count, indexes, recordings).await;
    let (error, first_index) = match result {
        Ok(true) => return true,
        Ok(false) => (error!(Unavailable, "the outcome of a repeated write was not applied"), None),
        Err(error) => (error, Some(decided_count)),
    };
    for (index, write) in writes.iter_mut().enumerate() {
        if first_index == Some(index) {
            // Its predecessors have had their timeout.
            (write.after, write.requires) = (None, Vec::new());
        }
        if first_index.is_some() || indexes.iter().any(|other| usize::from(*other) == index) {
            write.intent = Intent::Undecided(error.clone());
        }
    }
    false
}

/// Waits for the predecessors of the write at `first_index`, and looks up those at `indexes`.
async fn is_recording_needed(
    writer: &Writer<'_>,
    writes: &[LoadedWrite],
    first_index: usize,
    indexes: &[u16],
    recordings: &mut Recordings,
) -> Result<bool> {
    let Some(first_write) = writes.get(first_index) else { return Ok(false) };
    for earlier in first_write.after.iter().chain(&first_write.requires) {
        if writes[..first_index].iter().all(|write| write.reference.id != earlier.id) {
            writer.wait_for_predecessor(*earlier).await?;
        }
    }
    // The last write is the least likely to have an outcome. A refusal is sent with its recording.
    for write in indexes.iter().rev().filter_map(|index| writes.get(usize::from(*index))) {
        if writer.has_succeeded(write.reference).await? {
            continue;
        }
        let key = create_key(writer, write.reference.id, write.digest);
        match writer.context.node.unsent_recordings.find_recording(&key) {
            Some(recording) if writer.find_disposition(write.reference).await?.is_some() => {
                recordings.insert(write.reference.id, recording);
            }
            _ => return Ok(true),
        }
    }
    Ok(false)
}

fn create_key(writer: &Writer<'_>, id: TransactionId, digest: Digest) -> RecordingKey {
    (writer.volume_id, writer.context.claims.device.clone(), id, digest)
}

/// Keeps the `recordings` of the refusals among `decisions` for the repetition of a cancelled call.
pub fn keep_unsent_recordings(
    writer: &Writer<'_>,
    decisions: &Decisions,
    digests: &HashMap<TransactionId, Digest>,
    mut recordings: Recordings,
) {
    for (id, decision) in decisions {
        if let Ok(Decision { outcome: Outcome::Refused(_), .. }) = decision
            && let Some((recording, digest)) = recordings.remove(id).zip(digests.get(id))
        {
            let key = create_key(writer, *id, *digest);
            writer.context.node.unsent_recordings.insert_recording(key, recording);
        }
    }
}

/// Records the `writes` at `indexes` on `base`, each with the earlier writes applied. Each then
/// requires those of them whose rows it uses, as it would on the device. An earlier write whose run
/// fails has no keys, so it gets one of `guards` instead.
pub async fn record_writes(
    writer: &Writer<'_>,
    writes: &mut [LoadedWrite],
    indexes: &[u16],
    base: RecordingBase,
    guards: &mut Vec<WriteGuard>,
) -> Result<Recordings> {
    let (context, volume_id) = (writer.context, writer.volume_id);
    // For each script: its reference if it has no outcome, and its index if it is to be recorded.
    let (mut steps, mut scripts): (Vec<_>, Vec<_>) = (base.prelude.into_iter())
        .map(|(reference, script)| ((reference, None), Arc::new(script)))
        .unzip();
    let mut failure = None;
    for (index, write) in (0..=indexes.iter().copied().max().unwrap_or(0)).zip(&mut *writes) {
        let write_index = indexes.contains(&index).then_some(usize::from(index));
        match (&write.intent, &failure) {
            (Intent::Undecided(error), _) => failure = Some(error.clone()),
            // The recording would lack the changes of the write that could not be loaded.
            (_, Some(error)) if write_index.is_some() => {
                write.intent = Intent::Undecided(error.clone())
            }
            (Intent::Script { script, .. }, None) => {
                steps.push((Some(write.reference), write_index));
                scripts.push(script.clone());
            }
            _ => {}
        }
    }
    let record = async {
        let view = context.shard.open_snapshot(volume_id, base.lsn).await?;
        context.check_may_read(volume_id, base.lsn).await?;
        let get_purpose = |index: usize| match steps[index] {
            (_, Some(_)) => Purpose::Expectations,
            (Some(_), None) => Purpose::WrittenKeys,
            // No write requires one that has an outcome, so its write set is not needed.
            (None, None) => Purpose::Replay,
        };
        record_scripts(context, view, &scripts, get_purpose).await
    };
    let (results, overflow) = match record.await {
        // This may be a late duplicate, whose device has recorded the writes itself and moved on.
        Err(error) if error.kind == ErrorKind::SnapshotExpired => {
            for index in steps.iter().filter_map(|(_, write_index)| *write_index) {
                writes[index].intent = Intent::Undecided(error.clone());
            }
            return Ok(Recordings::new());
        }
        results => results?,
    };
    let mut undecided = Vec::<(WriteRef, &Script)>::new();
    for (position, (&(reference, write_index), recording)) in steps.iter().zip(&results).enumerate()
    {
        if let Some(write) = write_index.map(|index| &mut writes[index]) {
            write.intent = match recording {
                Ok(recorded) => {
                    let required = undecided
                        .iter()
                        .filter(|(_, it)| recorded.write_set.depends_on(&it.write_set));
                    write.requires.extend(required.map(|(reference, _)| *reference));
                    let view_lsn =
                        write.reference.created_lsn.map_or(base.lsn, |lsn| lsn.min(base.lsn));
                    let (is_undated, is_unawaited) = match &write.intent {
                        Intent::Script { view, .. } => (view.is_undated, view.is_unawaited),
                        _ => (false, false),
                    };
                    let view = WriteView {
                        is_undated,
                        is_unawaited,
                        ..WriteView::new(Some(view_lsn), &write.requires)
                    };
                    Intent::Script { script: Arc::new(recorded.to_wire()), view }
                }
                Err(error) => Intent::Refused(error.clone()),
            };
        }
        match (reference, recording) {
            (Some(reference), Ok(recorded)) => undecided.push((reference, recorded)),
            (Some(earlier), Err(_)) => {
                let next_index = steps[position + 1..].iter().find_map(|(_, index)| *index);
                guards.extend(next_index.map(|index| WriteGuard {
                    first_index: index as u16,
                    earlier,
                    snapshot: None,
                    row_hashes: Vec::new(),
                }));
            }
            (None, _) => {}
        }
    }
    if let Some(error) = overflow {
        for index in steps[results.len()..].iter().filter_map(|(_, write_index)| *write_index) {
            writes[index].intent = Intent::Undecided(error.clone());
        }
    }
    let recordings = steps.into_iter().zip(results).filter_map(|((_, write_index), recording)| {
        let write = &writes[write_index?];
        write.value_digests.is_empty().then_some((write.reference.id, recording))
    });
    Ok(recordings.collect())
}

/// Runs each of `scripts` on top of the earlier ones, for the purpose that `get_purpose` gives its
/// index. A recording has only what that purpose needs. If the changes of the leading scripts exceed
/// the session's limit, or their recordings the request's memory, it returns those and that error.
/// It does the same after a transient failure, so that the attempt decides the writes before it.
async fn record_scripts(
    context: &Context<'_>,
    view: SnapshotView,
    scripts: &[Arc<Script>],
    get_purpose: impl Fn(usize) -> Purpose,
) -> Result<(Vec<Recording>, Option<Error>)> {
    let mut session = SqlSession::new(context, view);
    let (mut recordings, start_time) = (Vec::new(), Instant::now());
    for (index, script) in scripts.iter().enumerate() {
        let purpose = get_purpose(index);
        let skip_row_guards = purpose != Purpose::Expectations;
        let options = RunOptions { skip_row_guards, discard_rows: true, ..RunOptions::default() };
        let result = session.run_write(script, purpose, options, index + 1 < scripts.len()).await;
        let recording = match result.map_err(Error::from) {
            Err(error)
                if error.kind == ErrorKind::LimitExceeded
                    || (error.kind.is_transient()
                        && (0..index).any(|it| get_purpose(it) == Purpose::Expectations)) =>
            {
                return Ok((recordings, Some(error)));
            }
            result => result?,
        };
        // The request's charge covers a copy of the script.
        let added_bytes = count_memory_bytes(&recording).saturating_sub(count_memory_bytes(script));
        if let Err(error) = context.memory.add_result_bytes(added_bytes) {
            return Ok((recordings, Some(error)));
        }
        recordings.push(recording);
        if start_time.elapsed() >= LONG_RECORDING_TIME {
            context.state.has_recording_progress.store(true, Relaxed);
        }
    }
    Ok((recordings, None))
}
