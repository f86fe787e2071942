//! What replicas tell their applications: snapshots advance (P4), and no write is dropped (P7).

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::{Lsn, TransactionId};

use super::{
    report_violation,
    snapshots::{RunningMaximum, Snapshots},
    writes::Writes,
};
use crate::{
    event::{Event, EventBody, ReplicaEvent, Timestamp},
    report::Findings,
};

/// One replica since its creation or its last restore.
#[derive(Default)]
struct ReplicaModel {
    lsns: RunningMaximum,
    unreported_ids: BTreeSet<TransactionId>,
}

pub fn check_replicas(
    events: &[Event],
    snapshots: &Snapshots,
    writes: &Writes,
    findings: &mut Findings,
) {
    let mut replicas: BTreeMap<&str, ReplicaModel> = BTreeMap::new();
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
                replica.unreported_ids.insert(id);
            }
            ReplicaEvent::Applied(id, lsn) => {
                replica.unreported_ids.remove(&id);
                check_reported_success(name, id, lsn, writes, findings);
            }
            ReplicaEvent::Refused(id) => {
                replica.unreported_ids.remove(&id);
                check_reported_refusal(name, id, event.time, writes, findings);
            }
            ReplicaEvent::Outbox(ref ids) => {
                ids.iter().for_each(|id| _ = replica.unreported_ids.remove(id))
            }
            ReplicaEvent::Restored => *replica = ReplicaModel::default(),
        }
    }
    for (name, replica) in replicas {
        for id in replica.unreported_ids {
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

/// The application may send a refused id again, so only attempts before `time` count.
fn check_reported_refusal(
    name: &str,
    id: TransactionId,
    time: Timestamp,
    writes: &Writes,
    findings: &mut Findings,
) {
    if let Some(transaction) = writes.transactions.get(&id)
        && let Some(lsn) = transaction.lsn
        && transaction.list_candidates(lsn).all(|(start, _)| start < time)
    {
        report_violation!(
            findings,
            MisreportedOutcome,
            "{name} reported write {id} as refused, but it made LSN {lsn}"
        );
    }
}
