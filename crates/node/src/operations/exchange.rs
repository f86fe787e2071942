//! One exchange of a wake: the outbox, then any reservation, then the sync and its pages.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use futures::future::OptionFuture;
use lazypage_core::{
    Access, ErrorKind, LeaseId, Outcome, Result, SnapshotId, TransactionId, VolumeId, bail,
    limits::check_limit,
    wire::{
        Exchange, Frame, MAX_RETRYABLE_WRITE_COUNT, Reserve, SyncRequest, WriteAge, WriteBody,
        WriteRef,
    },
};
use lazypage_sequencer::{
    ReservationRequest,
    rules::{bound_creation, bound_retry_creation},
};
use lazypage_shard::{LeaseRequest, SnapshotView};

pub use super::outbox::send_outcomes;
use super::{
    Context,
    guards::Guards,
    math_indexes::{claim_math_check, rebuild_math_indexes},
    outbox::{convert_storage_damage, decide_writes, load_write},
    recording::{
        RecordingBase, Recordings, check_before_recording, commit_without_recording,
        keep_unsent_recordings, record_writes,
    },
    retries::find_retried_writes,
    write::{Intent, Writer},
};
use crate::{
    admission::BacklogGuard, names::find_deleted_commit_time, prefetch::send_prefetch,
    sequencer::Decision, serving::describe_cancellation,
};

/// The longest reservation of a device. A holder that disappears delays the volume by this much.
const MAX_RESERVATION: Duration = Duration::from_secs(3);
/// The longest reservation of an administrator, who can also renew it.
const MAX_ADMIN_RESERVATION: Duration = Duration::from_secs(60);

/// Applies [`bound_creation`], and dates a write to LSN 0 if an imported file may contain it. The signs of
/// that are a time before the import, and [`WriteAge::may_be_repeated`]. A restore needs one, a declared
/// new database both, and another import the first.
pub(super) fn date_write(
    context: &Context<'_>,
    volume_id: VolumeId,
    reference: WriteRef,
    queued_at_ms: u64,
    device_time_ms: Option<u64>,
    may_be_repeated: bool,
) -> Result<WriteRef> {
    let retention = context.shard.get_complete_outcome_age(volume_id)?;
    let now_ms = context.node.clock.read_time_ms();
    let bounded = bound_creation(reference, queued_at_ms, now_ms, device_time_ms, retention);
    if reference.created_lsn.is_some() {
        return Ok(bounded);
    }
    let origin = context.shard.get_content_origin(volume_id)?;
    let Some(imported_at_ms) = origin.imported_at_ms else { return Ok(bounded) };
    let clock_lead_ms = device_time_ms.map_or(0, |time_ms| time_ms.saturating_sub(now_ms));
    // The device's clock was set back since then, so `queued_at_ms` proves nothing.
    let is_future = queued_at_ms > now_ms.max(device_time_ms.unwrap_or(u64::MAX));
    let may_be_earlier = is_future || queued_at_ms.saturating_sub(clock_lead_ms) < imported_at_ms;
    let created_lsn = match origin.is_restored {
        true if may_be_earlier || may_be_repeated => Some(0),
        false if may_be_earlier && (may_be_repeated || !origin.is_declared_new) => Some(0),
        // An old write needs only the records after the import, which is LSN 1.
        false if !origin.is_fork => bounded.created_lsn.map(|_| 1),
        _ => bounded.created_lsn,
    };
    Ok(WriteRef { created_lsn, ..reference })
}

/// Dates a supplied or undated write to LSN 0 if it has committed on a deleted volume with the same name,
/// whose content the volume `volume_id` may have. That needs no clock of a device.
pub(super) async fn date_inherited_write(
    context: &Context<'_>,
    volume_id: VolumeId,
    reference: WriteRef,
) -> Result<WriteRef> {
    let (node, shard, id) = (context.node, context.shard, reference.id);
    if !reference.is_supplied && reference.created_lsn.is_some() {
        return Ok(reference);
    }
    let origin = shard.get_content_origin(volume_id)?;
    let inherited = WriteRef { created_lsn: Some(0), ..reference };
    // Each lookup of a supplied id makes this check itself.
    if origin.replaced_at_ms.is_some() && !reference.is_supplied {
        match Box::pin(shard.check_inherited_commit(volume_id, id)).await {
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => return Ok(inherited),
            result => result?,
        }
    }
    if origin.replaced_at_ms.is_some()
        && let Some(name) = shard.find_imported_name(volume_id)?
        && let Some(time_ms) = Box::pin(find_deleted_commit_time(node, shard, &name, id)).await?
        && (!origin.is_fork || Some(time_ms) <= origin.imported_at_ms)
    {
        return Ok(inherited);
    }
    Ok(reference)
}

/// Applies [`bound_retry_creation`].
pub(super) fn date_retry(
    context: &Context<'_>,
    volume_id: VolumeId,
    reference: WriteRef,
    age: WriteAge,
) -> Result<WriteRef> {
    let retention = context.shard.get_complete_outcome_age(volume_id)?;
    Ok(bound_retry_creation(reference, age, context.node.clock.read_time_ms(), retention))
}

/// Serves `exchange`. It finishes `backlog_guard` once the writes are decided, since the rest can wait
/// for a slow link.
pub async fn run_exchange(
    context: &Context<'_>,
    volume_id: VolumeId,
    exchange: Exchange,
    backlog_guard: Option<BacklogGuard>,
) -> Result<()> {
    let Exchange {
        writes,
        known_snapshot,
        ticket,
        reserve,
        sync,
        mut released_leases,
        mut record_indexes,
        record_lsn,
        record_prelude,
        record_equivalent_lsn,
        mut guards,
        device_time_ms,
        retry_ages,
        unawaited_indexes,
    } = exchange;
    let (shard, device) = (context.shard, &context.claims.device);
    let reservation = ticket.zip(reserve);
    let (mut decisions, mut recordings) = (Vec::new(), Recordings::new());
    let retryable_count = sync.as_ref().map_or(0, |sync| sync.retryable_writes.len());
    check_limit(
        "the number of retryable_writes",
        retryable_count as u64,
        MAX_RETRYABLE_WRITE_COUNT as u64,
    )?;
    let (mut refused_writes, has_writes) = (Vec::new(), !writes.is_empty());
    if has_writes || reservation.is_some() {
        let writer = Writer::open(context, volume_id)?;
        let references = Vec::from_iter(writes.iter().map(|write| write.reference));
        let ids = references.iter().map(|reference| reference.id).collect();
        let _arrival_guard = writer.sequencer.register_arrivals(ids);
        if let Some(known) = known_snapshot {
            if known.lsn > shard.get_head(volume_id)?.snapshot.id.lsn {
                // A new leader may not have applied it yet.
                shard.read_barrier().await?;
            }
            let head = shard.open_head(volume_id)?;
            check_ancestor(&head, known).await.map_err(convert_storage_damage)?;
        }
        let mut loaded_writes = Vec::with_capacity(writes.len());
        let retry_ages = BTreeMap::from_iter(retry_ages);
        for (index, write) in (0..).zip(writes) {
            let mut queued_at_ms = match write.body {
                WriteBody::CancelUndated { queued_at_ms, .. } => Some(queued_at_ms),
                _ => None,
            };
            let mut write = load_write(&writer, write).await;
            if let Intent::Script { script, view } = &mut write.intent {
                view.is_unawaited = unawaited_indexes.contains(&index);
                queued_at_ms = Some(script.time_ms);
            }
            write.reference = date_inherited_write(context, volume_id, write.reference).await?;
            let age = retry_ages.get(&write.reference.id).copied();
            if let Some(queued_at_ms) = queued_at_ms {
                let may_be_repeated = age.is_some_and(|age| age.may_be_repeated);
                write.reference = date_write(
                    context,
                    volume_id,
                    write.reference,
                    queued_at_ms,
                    device_time_ms,
                    may_be_repeated,
                )?;
            }
            if let Some(age) = age {
                write.reference = date_retry(context, volume_id, write.reference, age)?;
            }
            loaded_writes.push(write);
        }
        // Only with a ticket can a duplicate pass the original, which a reservation may delay.
        let first_recorded = record_indexes.iter().min().filter(|_| ticket.is_none());
        let first_recorded = first_recorded.and_then(|index| references.get(usize::from(*index)));
        let lock = first_recorded.map(|reference| writer.lock_recording(reference.id));
        let recording_guard = OptionFuture::from(lock).await;
        let mut digests = HashMap::new();
        if !record_indexes.is_empty() {
            let base = RecordingBase {
                lsn: record_lsn,
                prelude: record_prelude,
                equivalent_lsn: record_equivalent_lsn,
            };
            if guards.iter().all(|guard| !record_indexes.contains(&guard.first_index)) {
                decisions = commit_without_recording(
                    &writer,
                    &loaded_writes,
                    &record_indexes,
                    &base,
                    ticket,
                )
                .await;
            }
            record_indexes.retain(|index| usize::from(*index) >= decisions.len());
            if !record_indexes.is_empty()
                && check_before_recording(
                    &writer,
                    &mut loaded_writes,
                    decisions.len(),
                    &record_indexes,
                    &mut recordings,
                )
                .await
            {
                digests.extend(loaded_writes.iter().map(|it| (it.reference.id, it.digest)));
                let record =
                    record_writes(&writer, &mut loaded_writes, &record_indexes, base, &mut guards);
                recordings = Box::pin(record).await.map_err(convert_storage_damage)?;
            }
            loaded_writes.drain(..decisions.len());
        }
        decisions =
            decide_writes(context, &writer, decisions, loaded_writes, Guards::new(guards), ticket)
                .await;
        drop(recording_guard);
        context.state.detachment.end_writes();
        if context.sink.is_cancelled() {
            keep_unsent_recordings(&writer, &decisions, &digests, recordings);
            return Err(describe_cancellation());
        }
        refused_writes = list_refused_writes(references, &decisions);
        if let Some((ticket, ref reserve)) = reservation {
            let is_needed = !reserve.only_if_refused || decisions.iter().any(is_contended);
            if is_needed {
                send_outcomes(context, std::mem::take(&mut decisions), &mut recordings).await?;
                reserve_volume(context, &writer, ticket, reserve).await?;
            }
        }
    }
    if let Some(guard) = backlog_guard.filter(|_| !context.sink.is_cancelled()) {
        guard.finish_request(decisions.iter().filter(|(_, decision)| decision.is_err()).count());
    }

    let sync = sync.filter(|sync| !sync.only_if_refused || !refused_writes.is_empty());
    // The rebuild follows the device's writes, so that it makes none of them stale.
    if sync.is_some() && reservation.is_none() && claim_math_check(context, volume_id) {
        Box::pin(rebuild_math_indexes(context, volume_id)).await;
    }
    // The lease follows the writes in the log, so they can share an fsync.
    let lease = sync.as_ref().map(|sync| {
        let released = std::mem::take(&mut released_leases);
        let slot_owner = sync.slot_owner.filter(|_| context.claims.access >= Access::Submit);
        let SyncRequest { lease_id, is_replayable, .. } = *sync;
        let request = LeaseRequest { device, lease_id, released, slot_owner, is_replayable };
        shard.request_lease(volume_id, request)
    });
    // A revocation during this request may have released the device's leases before that one.
    if context.node.topology.is_device_revoked(device) {
        released_leases.extend(sync.as_ref().map(|sync| sync.lease_id));
    }
    let release = start_release(context, volume_id, released_leases);
    send_outcomes(context, decisions, &mut recordings).await?;
    release.await.transpose()?;
    match sync.zip(lease) {
        Some((mut sync, lease)) => {
            sync.retryable_writes.extend(refused_writes);
            let (view, slot) = lease.await?;
            if let Some(known) = known_snapshot.filter(|known| Some(*known) != sync.from) {
                check_ancestor(&view, known).await?;
            }
            send_sync(context, &view, slot, sync, has_writes).await
        }
        None => Ok(()),
    }
}

fn list_refused_writes(
    mut references: Vec<WriteRef>,
    decisions: &[(TransactionId, Result<Decision>)],
) -> Vec<WriteRef> {
    let refused_ids = BTreeSet::from_iter(decisions.iter().filter_map(|(id, decision)| {
        matches!(decision, Ok(Decision { outcome: Outcome::Refused(_), .. })).then_some(*id)
    }));
    references.retain(|reference| refused_ids.contains(&reference.id));
    references
}

fn start_release(
    context: &Context<'_>,
    volume_id: VolumeId,
    lease_ids: Vec<LeaseId>,
) -> OptionFuture<lazypage_shard::Pending<()>> {
    (!lease_ids.is_empty()).then(|| context.shard.release_leases(volume_id, lease_ids)).into()
}

fn is_contended((_, decision): &(TransactionId, Result<Decision>)) -> bool {
    matches!(
        decision,
        Ok(Decision { outcome: Outcome::Refused(error), .. })
            if matches!(error.kind, ErrorKind::StaleSnapshot | ErrorKind::Conflict)
    )
}

async fn reserve_volume(
    context: &Context<'_>,
    writer: &Writer<'_>,
    ticket: u64,
    reserve: &Reserve,
) -> Result<()> {
    if reserve.duration_ms == 0 {
        writer.sequencer.release_reservation(ticket);
        return Ok(());
    }
    let is_renewable = context.claims.access == Access::Admin;
    let limit = if is_renewable { MAX_ADMIN_RESERVATION } else { MAX_RESERVATION };
    let duration = Duration::from_millis(reserve.duration_ms.into()).min(limit);
    let device = context.claims.device.clone();
    let request = ReservationRequest { ticket, device, duration, is_renewable };
    let duration = writer.sequencer.acquire_reservation(request).await?;
    if is_renewable {
        // Only this leader knows the reservation, and a migration may run for minutes.
        context.shard.postpone_balancing(duration);
    }
    metrics::counter!("lazypage_reservations_total").increment(1);
    context.sink.send_frame(&Frame::Granted { duration_ms: duration.as_millis() as u32 }).await
}

async fn send_sync(
    context: &Context<'_>,
    view: &SnapshotView,
    rowid_slot: Option<u32>,
    sync: SyncRequest,
    follows_writes: bool,
) -> Result<()> {
    let info = view.get_info();
    if let Some(from) = sync.from {
        check_ancestor(view, from).await?;
    }
    context.sink.send_frame(&Frame::Snapshot(info)).await?;
    if let Some(slot) = rowid_slot {
        context.sink.send_frame(&Frame::RowidSlot(slot)).await?;
    }
    if !sync.retryable_writes.is_empty() {
        // The lookups follow the lease, so they see every commit of its snapshot.
        let ids =
            Box::pin(find_retried_writes(context, info.volume_id, sync.retryable_writes)).await;
        if !ids.is_empty() {
            context.sink.send_frame(&Frame::RetriedWrites(ids)).await?;
        }
    }
    if let Some(SnapshotId { lsn: since, .. }) = sync.from
        // A summary of more commits than the limit has bytes rarely fits, so it is not computed.
        && info.id.lsn - since <= u64::from(sync.summary_byte_limit)
    {
        let pages = view.summarize_changes(since).await?;
        if pages.encode().len() <= sync.summary_byte_limit as usize {
            context.sink.send_frame(&Frame::Changes { since, until: info.id.lsn, pages }).await?;
        }
    }
    // A device that writes continuously syncs so often that most refreshed pages would stay unused.
    let refreshed_lsn = sync.from.filter(|_| !follows_writes).map(|from| from.lsn);
    send_prefetch(context, view, sync.prefetch, refreshed_lsn).await
}

/// Fails if the device's snapshot is not in this volume's history, as after all servers were
/// restored from an older copy of their disks.
async fn check_ancestor(view: &SnapshotView, from: SnapshotId) -> Result<()> {
    if !view.is_ancestor(from).await? {
        bail!(
            VolumeRecreated,
            "the replica's snapshot {} is not in the volume's history, which ends at {}",
            from.lsn,
            view.get_info().id.lsn
        );
    }
    Ok(())
}
