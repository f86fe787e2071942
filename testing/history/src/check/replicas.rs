//! What replicas tell their applications: snapshots advance (P4), and no write is dropped (P7).

use std::collections::{BTreeMap, HashSet};

use lazypage_core::{Lsn, TransactionId};

use super::{
    report_violation,
    snapshots::{RunningMaximum, Snapshots},
    writes::{Transaction, Writes},
};
use crate::{
    event::{Event, EventBody, ReplicaEvent, Timestamp},
    report::Findings,
};

/// One replica since its creation or its last restore.
#[derive(Default)]
struct ReplicaModel {
    lsns: RunningMaximum,
    /// Each write without a reported outcome, and when it was last seen to be queued.
    unreported_ids: BTreeMap<TransactionId, Timestamp>,
}

pub fn check_replicas(
    events: &[Event],
    snapshots: &Snapshots,
    writes: &Writes,
    findings: &mut Findings,
) {
    let mut replicas: BTreeMap<&str, ReplicaModel> = BTreeMap::new();
    let retried_ids = collect_retried_ids(events);
    for event in events {
        let EventBody::Replica(name, body) = &event.body else { continue };
        let replica = replicas.entry(name).or_default();
        match *body {
            ReplicaEvent::Synced(start, snapshot) => {
                findings.add_coverage("replica_syncs", 1);
                let (lsn, seen_lsn) = (snapshot.id.lsn, snapshots.seen.find_maximum_before(start));
                if Some(lsn) < seen_lsn {
                    report_violation!(
                        findings,
                        StaleRead,
                        "{name} synced to LSN {lsn} after {seen_lsn:?} was seen"
                    );
                }
            }
            ReplicaEvent::Positioned(start, lsn) => {
                let earlier_lsn = replica.lsns.find_maximum_before(start);
                if lsn < earlier_lsn {
                    report_violation!(
                        findings,
                        SnapshotRegression,
                        "{name} is at LSN {lsn:?} after {earlier_lsn:?}"
                    );
                }
                lsn.into_iter().for_each(|lsn| replica.lsns.add_value(event.time, lsn));
            }
            ReplicaEvent::Queued(id) => {
                findings.add_coverage("queued_writes", 1);
                replica.unreported_ids.insert(id, event.time);
            }
            ReplicaEvent::Applied(id, lsn) => {
                replica.unreported_ids.remove(&id);
                check_reported_success(name, id, lsn, writes, findings);
            }
            ReplicaEvent::Refused(id) => {
                findings.add_coverage("reported_refusals", 1);
                let queued_time = replica.unreported_ids.remove(&id);
                let refusal = Refusal {
                    queued_time,
                    time: event.time,
                    is_retried: retried_ids.contains(&id),
                };
                if let Some(transaction) = writes.transactions.get(&id)
                    && let Some(lsn) = refusal.find_denied_commit(transaction, snapshots)
                {
                    report_violation!(
                        findings,
                        MisreportedOutcome,
                        "{name} reported write {id} as refused, but it made LSN {lsn}"
                    );
                }
            }
            ReplicaEvent::Outbox(ref ids) => {
                ids.iter().for_each(|id| _ = replica.unreported_ids.remove(id))
            }
            ReplicaEvent::Restored => *replica = ReplicaModel::default(),
            ReplicaEvent::Retried(_) => findings.add_coverage("retries_under_the_same_id", 1),
        }
    }
    for (name, replica) in replicas {
        for id in replica.unreported_ids.into_keys() {
            if !writes.transactions.get(&id).is_some_and(|transaction| transaction.has_succeeded())
            {
                report_violation!(
                    findings,
                    DroppedWrite,
                    "write {id} of {name} is not applied, reported or in the outbox"
                );
            }
        }
    }
}

fn check_reported_success(
    name: &str,
    id: TransactionId,
    lsn: Option<Lsn>,
    writes: &Writes,
    findings: &mut Findings,
) {
    let transaction = writes.transactions.get(&id);
    if !transaction.is_some_and(|it| it.has_succeeded() && (lsn.is_none() || lsn == it.lsn)) {
        let outcome = transaction.and_then(|transaction| transaction.outcome);
        report_violation!(
            findings,
            MisreportedOutcome,
            "{name} reported write {id} as applied at {lsn:?}, but it got {outcome:?}"
        );
    }
}

fn collect_retried_ids(events: &[Event]) -> HashSet<TransactionId> {
    let find_retried_id = |event: &Event| match event.body {
        EventBody::Replica(_, ReplicaEvent::Retried(id)) => Some(id),
        _ => None,
    };
    events.iter().filter_map(find_retried_id).collect()
}

/// A refusal that a replica reported to its application at `time`.
struct Refusal {
    /// When the replica last showed the write as undecided.
    queued_time: Option<Timestamp>,
    time: Timestamp,
    /// Whether any copy of the replica queued the write again under the same id.
    is_retried: bool,
}

impl Refusal {
    /// Returns the LSN of a commit of `transaction` that contradicts the refusal.
    ///
    /// A retry under the same id may commit while an earlier attempt's refusal is on its way to
    /// the application, so only a commit from before `queued_time` contradicts that refusal.
    fn find_denied_commit(&self, transaction: &Transaction, snapshots: &Snapshots) -> Option<Lsn> {
        let lsn = transaction.lsn?;
        let was_committed_before = |time| snapshots.seen.find_maximum_before(time) >= Some(lsn);
        let is_denied = match self.is_retried {
            true => self.queued_time.is_some_and(was_committed_before),
            false => {
                was_committed_before(self.time)
                    || transaction.list_candidates(lsn).all(|(start, _)| start < self.time)
            }
        };
        is_denied.then_some(lsn)
    }
}
