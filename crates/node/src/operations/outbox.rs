//! Decides the writes of one exchange in order, and sends their outcomes.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::ready};
use lazypage_core::{
    Digest, Error, ErrorKind, Outcome, Result, TransactionId,
    wire::{Frame, Write, WriteBody, WriteRef},
};
use lazypage_sequencer::{Disposition, TicketUse, rules::check_predecessor};
use tokio::time::Instant;

use super::{
    Context,
    guards::Guards,
    recording::Recordings,
    staged_script::{assemble_script, release_values_after},
    write::{Intent, Writer},
};
use crate::{
    request::check_script_size,
    sequencer::{Decision, WriteView},
};

/// While later writes of an exchange wait, the outcomes of one interval share a datagram.
const OUTCOME_INTERVAL: Duration = Duration::from_millis(250);

pub type Decisions = Vec<(TransactionId, Result<Decision>)>;

/// A [`Write`] whose script is whole.
pub struct LoadedWrite {
    pub reference: WriteRef,
    pub digest: Digest,
    pub after: Option<WriteRef>,
    pub requires: Vec<WriteRef>,
    pub intent: Intent,
    /// The staged values of its script.
    pub value_digests: Vec<Digest>,
}

/// Checks the size of a write, and reads its staged values.
pub async fn load_write(writer: &Writer<'_>, write: Write) -> LoadedWrite {
    let Write { reference, digest, after, requires, body } = write;
    let mut value_digests = Vec::new();
    let create_intent = |script| Intent::Script {
        script: Arc::new(script),
        view: WriteView::new(reference.created_lsn, &requires),
    };
    let intent = match body {
        WriteBody::Pages(commit) => Intent::Pages(Box::new(commit)),
        WriteBody::Script(script) => {
            check_script_size(&script).map_or_else(Intent::Refused, |()| create_intent(*script))
        }
        WriteBody::Cancel(kind) | WriteBody::CancelUndated { kind, .. } => {
            Intent::Refused(Error::new(kind, "a device cancelled this write"))
        }
        WriteBody::StagedScript(staged) => {
            value_digests.extend(staged.values.iter().map(|value| value.digest));
            match Box::pin(assemble_script(writer.context, writer.volume_id, staged)).await {
                Ok(script) => script.map_or_else(Intent::Refused, create_intent),
                Err(error) => Intent::Undecided(error),
            }
        }
    };
    LoadedWrite { reference, digest, after, requires, intent, value_digests }
}

/// Decides `writes` in order after `decisions`, without waiting for the log between them. Returns the
/// decisions whose outcomes it has not sent.
pub async fn decide_writes(
    context: &Context<'_>,
    writer: &Writer<'_>,
    mut decisions: Decisions,
    writes: Vec<LoadedWrite>,
    mut guards: Guards,
    ticket: Option<u64>,
) -> Decisions {
    let get_disposition = |decision: &Result<Decision>| {
        decision.as_ref().map_or(Disposition::Refusal, |it| (&it.outcome).into())
    };
    let mut dispositions =
        Vec::from_iter(decisions.iter().map(|(id, it)| (*id, get_disposition(it))));
    for (id, decision) in &decisions {
        guards.record_outcome(*id, decision.as_ref().ok().map(|it| &it.outcome));
    }
    let (write_count, mut send_time) = (writes.len(), Instant::now() + OUTCOME_INTERVAL);
    for (index, write) in writes.into_iter().enumerate() {
        // On a busy volume each write queues anew, and a device that hears nothing sends all again.
        if index > 0 && Instant::now() >= send_time {
            let successes = take_final_successes(&mut decisions);
            let result = send_outcomes(context, successes, &mut Recordings::new()).await;
            if result.is_err() && (context.must_stop() || !context.sink.is_cancelled()) {
                break;
            }
            send_time = Instant::now() + OUTCOME_INTERVAL;
        }
        let id = write.reference.id;
        let ends_reservation = index + 1 == write_count;
        let ticket = ticket.map(|ticket| TicketUse { ticket, ends_reservation });
        let decision = match decisions.last() {
            Some((_, Err(error))) if error.kind != ErrorKind::OutcomeUnknown => {
                let kind =
                    if error.kind.is_transient() { error.kind } else { ErrorKind::Unavailable };
                Err(Error { kind, ..error.clone() })
            }
            _ => decide_write(writer, write, ticket, &dispositions, &mut guards).await,
        };
        if context.must_stop() {
            break;
        }
        guards.record_outcome(id, decision.as_ref().ok().map(|it| &it.outcome));
        dispositions.push((id, get_disposition(&decision)));
        decisions.push((id, decision));
    }
    decisions.into_iter().map(|(id, it)| (id, it.map_err(convert_storage_damage))).collect()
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
    write: LoadedWrite,
    ticket: Option<TicketUse>,
    earlier_dispositions: &[(TransactionId, Disposition)],
    guards: &mut Guards,
) -> Result<Decision> {
    let LoadedWrite { reference, digest, after, requires, mut intent, value_digests } = write;
    let mut predecessors = Vec::from_iter(
        (earlier_dispositions
            .iter()
            .filter(|(_, disposition)| *disposition != Disposition::Success))
        .map(|&(id, disposition)| (id, disposition, requires.iter().any(|it| it.id == id))),
    );
    let after = after.into_iter().map(|earlier| (earlier, false));
    for (earlier, is_required) in after.chain(requires.into_iter().map(|it| (it, true))) {
        if earlier_dispositions.iter().all(|(id, _)| *id != earlier.id) {
            predecessors.push((
                earlier.id,
                writer.wait_for_predecessor(earlier).await?,
                is_required,
            ));
        }
    }
    let refusals = predecessors.into_iter().filter_map(|(id, disposition, is_required)| {
        check_predecessor(id, disposition, is_required).err()
    });
    // A refusal for a taken rowid must reach the later writes.
    if let Some(error) = refusals.max_by_key(|error| error.conflict.is_some()) {
        intent = Intent::Refused(error);
    } else if let Some(error) = guards.find_failure(writer, earlier_dispositions.len()).await? {
        intent = Intent::Undecided(error);
    }
    let decision = writer.decide_write(reference, digest, &intent, ticket).await?;
    Ok(release_values_after(writer.context, writer.volume_id, value_digests, decision))
}

/// Makes `error` transient if it is about a missing or damaged object, which can return. A device cancels
/// its write after `Corrupt`, so that remains only for SQLite's own error on intact pages.
pub fn convert_storage_damage(error: Error) -> Error {
    match error.kind == ErrorKind::Corrupt && error.sqlite_code.is_none() {
        true => Error { kind: ErrorKind::Unavailable, ..error },
        false => error,
    }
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
            Ok(Decision { outcome, applied }) => applied.await.map(|()| outcome),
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
