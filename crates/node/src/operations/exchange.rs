//! One exchange of a wake: the outbox, then any reservation, then the sync and its pages.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{OptionFuture, ready},
};
use lazypage_core::{
    Access, ErrorKind, LeaseId, Outcome, Result, SnapshotId, TransactionId, VolumeId, bail,
    wire::{Exchange, Frame, Reserve, SyncRequest, Write, WriteBody},
};
use lazypage_shard::SnapshotView;

use super::{
    Context,
    recording::{Recording, Recordings, record_writes},
    write::{Decision, Intent, Writer},
};
use crate::{
    prefetch::send_prefetch,
    sequencer::{ReservationRequest, TicketUse},
};

/// The longest reservation of a device. A holder that disappears delays the volume by this much.
const MAX_RESERVATION: Duration = Duration::from_secs(3);
/// The longest reservation of an administrator, who can also renew it.
const MAX_ADMIN_RESERVATION: Duration = Duration::from_secs(60);

type Decisions = Vec<(TransactionId, Result<Decision>)>;

/// Serves `exchange`.
pub async fn run_exchange(
    context: &Context<'_>,
    volume_id: VolumeId,
    exchange: Exchange,
) -> Result<()> {
    let Exchange {
        mut writes,
        known_snapshot,
        ticket,
        reserve,
        sync,
        mut released_leases,
        record_indexes,
        record_lsn,
        record_prelude,
        ..
    } = exchange;
    let (shard, device) = (context.shard, &context.claims.device);
    let reservation = ticket.zip(reserve);
    let (mut decisions, mut recordings) = (Vec::new(), Recordings::new());
    if !writes.is_empty() || reservation.is_some() {
        let writer = Writer::open(context, volume_id)?;
        let ids = writes.iter().map(|write| write.reference.id).collect();
        let _arrival_guard = writer.sequencer.arrivals.register_writes(ids);
        if let Some(known) = known_snapshot {
            if known.lsn > shard.get_head(volume_id)?.snapshot.id.lsn {
                // A new leader may not have applied it yet.
                shard.read_barrier().await?;
            }
            check_ancestor(&shard.open_head(volume_id)?, known).await?;
        }
        recordings = record_writes(
            context,
            volume_id,
            &mut writes,
            &record_indexes,
            record_lsn,
            record_prelude,
        )
        .await?;
        decisions = decide_writes(context, &writer, writes, &recordings, ticket).await;
        if let Some((ticket, reserve)) = reservation {
            let is_needed = !reserve.only_if_refused || decisions.iter().any(is_contended);
            if is_needed {
                send_outcomes(context, std::mem::take(&mut decisions), &mut recordings).await?;
                reserve_volume(context, &writer, ticket, &reserve).await?;
            }
        }
    }

    // The lease follows the writes in the log, so they can share an fsync.
    let lease = sync.as_ref().map(|sync| {
        shard.take_lease(volume_id, device, sync.lease_id, std::mem::take(&mut released_leases))
    });
    let release = start_release(context, volume_id, released_leases);
    send_outcomes(context, decisions, &mut recordings).await?;
    context.permit.wait_without_permit(release).await.transpose()?;
    match sync.zip(lease) {
        Some((sync, lease)) => {
            send_sync(context, &context.permit.wait_without_permit(lease).await?, sync).await
        }
        None => Ok(()),
    }
}

fn start_release(
    context: &Context<'_>,
    volume_id: VolumeId,
    lease_ids: Vec<LeaseId>,
) -> OptionFuture<lazypage_shard::Pending<()>> {
    (!lease_ids.is_empty()).then(|| context.shard.release_leases(volume_id, lease_ids)).into()
}

/// Decides `writes` in order, without waiting for the log between them. Returns the decisions whose
/// outcomes it has not sent.
async fn decide_writes(
    context: &Context<'_>,
    writer: &Writer<'_>,
    writes: Vec<Write>,
    recordings: &Recordings,
    ticket: Option<u64>,
) -> Decisions {
    let mut decisions: Decisions = Vec::with_capacity(writes.len());
    let mut successes = HashMap::new();
    let write_count = writes.len();
    for (index, write) in writes.into_iter().enumerate() {
        // On a busy volume each write queues anew, and a device that hears nothing sends all again.
        let successes_to_send = take_final_successes(&mut decisions);
        if send_outcomes(context, successes_to_send, &mut Recordings::new()).await.is_err() {
            break;
        }
        let id = write.reference.id;
        let ends_reservation = index + 1 == write_count;
        let ticket = ticket.map(|ticket| TicketUse { ticket, ends_reservation });
        let decision = match decisions.last() {
            Some((_, Err(error))) if error.kind != ErrorKind::OutcomeUnknown => {
                let kind =
                    if error.kind.is_transient() { error.kind } else { ErrorKind::Unavailable };
                Err(lazypage_core::Error { kind, ..error.clone() })
            }
            _ => decide_write(writer, write, recordings.get(&id), ticket, &successes).await,
        };
        if context.sink.is_cancelled() {
            break;
        }
        let is_success =
            decision.as_ref().is_ok_and(|found| !matches!(found.outcome, Outcome::Refused(_)));
        successes.insert(id, is_success);
        decisions.push((id, decision));
    }
    decisions
}

/// Removes the leading decisions that are no refusals and need not wait for the log any more.
fn take_final_successes(decisions: &mut Decisions) -> Decisions {
    let mut final_count = 0;
    while let Some((_, Ok(Decision { outcome, applied }))) = decisions.get_mut(final_count)
        && !matches!(outcome, Outcome::Refused(_))
        && let Some(result) = applied.now_or_never()
    {
        *applied = ready(result).boxed();
        final_count += 1;
    }
    decisions.drain(..final_count).collect()
}

async fn decide_write(
    writer: &Writer<'_>,
    write: Write,
    recording: Option<&Recording>,
    ticket: Option<TicketUse>,
    successes: &HashMap<TransactionId, bool>,
) -> Result<Decision> {
    let mut intent = match (write.body, recording) {
        (WriteBody::Pages(commit), _) => Intent::Pages { commit, follows_refusal: false },
        (WriteBody::Script(script), None) => Intent::Script(Arc::from(script)),
        (WriteBody::Script(_), Some(Ok(recorded))) => Intent::Script(Arc::new(recorded.to_wire())),
        (WriteBody::Script(_), Some(Err(error))) => Intent::Refused(error.clone()),
        (WriteBody::StagedScript(_), _) => Intent::Refused(lazypage_core::error!(
            InvalidArgument,
            "this node does not stage values"
        )),
        (WriteBody::Cancel(kind), _) => {
            Intent::Refused(lazypage_core::Error::new(kind, "a device cancelled this write"))
        }
    };
    let mut has_refusal = successes.values().any(|is_success| !is_success);
    let after = write.after.into_iter().map(|reference| (reference, false));
    for (reference, is_required) in after.chain(write.requires.into_iter().map(|r| (r, true))) {
        let is_success = match successes.get(&reference.id) {
            Some(is_success) => *is_success,
            None => writer.wait_for_predecessor(reference).await?,
        };
        has_refusal |= !is_success;
        if is_required && !is_success {
            intent = Intent::Blocked(reference);
        }
    }
    if let Intent::Pages { follows_refusal, .. } = &mut intent {
        *follows_refusal = has_refusal;
    }
    writer.decide_write(write.reference, write.digest, &intent, ticket).await
}

fn is_contended((_, decision): &(TransactionId, Result<Decision>)) -> bool {
    matches!(
        decision,
        Ok(Decision { outcome: Outcome::Refused(error), .. })
            if matches!(error.kind, ErrorKind::StaleSnapshot | ErrorKind::Conflict)
    )
}

/// Sends each outcome once it is final. A refusal follows its write's recording, which the device
/// needs to explain it and to retry.
pub async fn send_outcomes(
    context: &Context<'_>,
    decisions: Decisions,
    recordings: &mut Recordings,
) -> Result<()> {
    for (id, decision) in decisions {
        let outcome = match decision {
            Ok(Decision { outcome, applied }) => {
                context.permit.wait_without_permit(applied).await.map(|()| outcome)
            }
            Err(error) => Err(error),
        };
        let result = match &outcome {
            Ok(Outcome::Committed { .. }) => "committed",
            Ok(Outcome::Unchanged { .. }) => "unchanged",
            Ok(Outcome::Refused(_)) => "refused",
            Err(_) => "undecided",
        };
        metrics::counter!("lazypage_writes_total", "result" => result).increment(1);
        if let (Ok(Outcome::Refused(_)), Some(recording)) = (&outcome, recordings.remove(&id)) {
            context.sink.send_frame(&Frame::Recorded(recording)).await?;
        }
        let frame = match outcome {
            Ok(outcome) => Frame::Outcome { id, outcome },
            Err(error) => Frame::Undecided { id, error },
        };
        context.sink.send_frame(&frame).await?;
    }
    Ok(())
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
    let request = ReservationRequest { ticket, duration, is_renewable };
    let duration =
        context.permit.wait_without_permit(writer.sequencer.acquire_reservation(request)).await?;
    if is_renewable {
        // Only this leader knows the reservation, and a migration may run for minutes.
        context.shard.postpone_balancing(duration);
    }
    metrics::counter!("lazypage_reservations_total").increment(1);
    context.sink.send_frame(&Frame::Granted { duration_ms: duration.as_millis() as u32 }).await
}

async fn send_sync(context: &Context<'_>, view: &SnapshotView, sync: SyncRequest) -> Result<()> {
    let info = view.get_info();
    if let Some(from) = sync.from {
        check_ancestor(view, from).await?;
    }
    context.sink.send_frame(&Frame::Snapshot(info)).await?;
    if let Some(SnapshotId { lsn: since, .. }) = sync.from
        // A summary of more commits than the limit has bytes rarely fits, so it is not computed.
        && info.id.lsn - since <= u64::from(sync.summary_byte_limit)
    {
        let pages = view.summarize_changes(since).await?;
        if pages.encode().len() <= sync.summary_byte_limit as usize {
            context.sink.send_frame(&Frame::Changes { since, until: info.id.lsn, pages }).await?;
        }
    }
    send_prefetch(context.shard, view, sync.prefetch, context.sink).await
}

/// Fails if the device's snapshot is not in this volume's history, as after all servers were
/// restored from an older copy of their disks.
pub async fn check_ancestor(view: &SnapshotView, from: SnapshotId) -> Result<()> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_leading_applied_successes_are_sent_early() {
        let success = Outcome::Unchanged { lsn: 1, rows: Default::default() };
        let refusal = Outcome::Refused(lazypage_core::error!(Conflict, "a row changed"));
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let pending = Decision {
            outcome: success.clone(),
            applied: receiver.map(|sent| sent.unwrap()).boxed(),
        };
        let decisions = [success.clone().into(), pending, refusal.into(), success.into()];
        let mut decisions: Decisions =
            (0..).zip(decisions).map(|(index, it)| (TransactionId([index; 16]), Ok(it))).collect();
        let mut take_indexes = || -> Vec<u8> {
            take_final_successes(&mut decisions).iter().map(|(id, _)| id.0[0]).collect()
        };
        assert_eq!(take_indexes(), [0]);
        sender.send(Ok(())).unwrap();
        assert_eq!([take_indexes(), take_indexes()], [vec![1], vec![]]);
    }
}
