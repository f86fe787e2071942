//! The sequence of snapshots: it has no fork, and reads of its head respect real time (P1, P4).

use std::collections::BTreeMap;

use lazypage_core::{ErrorKind, Lsn, SnapshotHash, SnapshotId, wire::SnapshotInfo};

use super::{calls::Call, report_violation};
use crate::{
    event::{Event, EventBody, Outcome, ReplicaEvent, Reply, Target, Timestamp},
    report::Findings,
};

/// The highest value seen before each time.
#[derive(Default)]
pub struct RunningMaximum(Vec<(Timestamp, Lsn)>);

impl RunningMaximum {
    /// Adds a value. `time` is not below that of an earlier call.
    pub fn add_value(&mut self, time: Timestamp, lsn: Lsn) {
        if self.0.last().is_none_or(|(_, maximum)| lsn > *maximum) {
            self.0.push((time, lsn));
        }
    }

    pub fn find_maximum_before(&self, time: Timestamp) -> Option<Lsn> {
        self.0[..self.0.partition_point(|(seen, _)| *seen < time)].last().map(|(_, lsn)| *lsn)
    }
}

/// What all clients together know about a volume's snapshots.
#[derive(Default)]
pub struct Snapshots {
    /// The first description of any snapshot, which fixes the volume id and the page size.
    pub first: Option<SnapshotInfo>,
    pub hashes: BTreeMap<Lsn, SnapshotHash>,
    pub page_counts: BTreeMap<Lsn, u32>,
    /// The newest snapshot that any client had seen, over time.
    pub seen: RunningMaximum,
    /// For each LSN, the start of the last call that read it as the head.
    pub head_read_times: BTreeMap<Lsn, Timestamp>,
}

/// Returns the LSN that `reply` shows to be committed.
fn find_revealed_lsn(reply: &Reply) -> Option<Lsn> {
    match reply {
        Reply::Outcome(_, Outcome::Committed(id, _)) | Reply::Head(id) => Some(id.lsn),
        Reply::Outcome(_, Outcome::Unchanged(lsn, _)) | Reply::Changes(_, lsn, _) => Some(*lsn),
        Reply::Snapshot(snapshot) => Some(snapshot.id.lsn),
        Reply::Log(commits) => commits.iter().map(|(lsn, _)| *lsn).max(),
        _ => None,
    }
}

impl Snapshots {
    pub fn collect_snapshots(events: &[Event], findings: &mut Findings) -> Self {
        let mut snapshots = Self::default();
        for event in events {
            match &event.body {
                EventBody::Reply(_, Reply::Snapshot(info))
                | EventBody::Replica(_, ReplicaEvent::Synced(_, info))
                | EventBody::PageRead(info, ..) => snapshots.add_description(info, findings),
                EventBody::Reply(
                    _,
                    Reply::Outcome(_, Outcome::Committed(id, _)) | Reply::Head(id),
                ) => {
                    snapshots.add_id(*id, findings);
                }
                _ => {}
            }
            if let EventBody::Reply(_, reply) = &event.body
                && let Some(lsn) = find_revealed_lsn(reply)
            {
                snapshots.seen.add_value(event.time, lsn);
            }
        }
        snapshots
    }

    /// Returns the newest LSN of the whole history.
    pub fn get_last_lsn(&self) -> Lsn {
        self.seen.find_maximum_before(Timestamp::MAX).unwrap_or(0)
    }

    fn add_id(&mut self, SnapshotId { lsn, hash }: SnapshotId, findings: &mut Findings) {
        let known = *self.hashes.entry(lsn).or_insert(hash);
        if known != hash {
            report_violation!(
                findings,
                ForkedSnapshot,
                "LSN {lsn} has the hashes {known} and {hash}"
            );
        }
    }

    fn add_description(&mut self, info: &SnapshotInfo, findings: &mut Findings) {
        self.add_id(info.id, findings);
        let first = *self.first.get_or_insert(*info);
        let page_count = *self.page_counts.entry(info.id.lsn).or_insert(info.page_count);
        let expected = SnapshotInfo { id: info.id, page_count, ..first };
        if *info != expected {
            report_violation!(findings, ForkedSnapshot, "found {info:?}, expected {expected:?}");
        }
    }

    /// Checks that each call describes the right snapshot, and denies none that exists.
    pub fn check_calls(&mut self, calls: &[Call], findings: &mut Findings) {
        for call in calls {
            let seen_lsn = self.seen.find_maximum_before(call.start);
            let mut min_lsn = seen_lsn.unwrap_or(0);
            for (_, reply) in &call.replies {
                let lsn = find_revealed_lsn(reply).unwrap_or(0);
                match (reply, call.request.target) {
                    (Reply::Snapshot(_) | Reply::Changes(..), Target::Head) => {
                        findings.add_coverage("linearizable_reads", 1);
                        let read_time = self.head_read_times.entry(lsn).or_default();
                        *read_time = call.start.max(*read_time);
                        if lsn < min_lsn {
                            let start = call.start;
                            report_violation!(
                                findings,
                                StaleRead,
                                "the call at {start} read the head {lsn} after {min_lsn} was seen"
                            );
                        }
                    }
                    (Reply::Snapshot(_) | Reply::Changes(..), Target::Snapshot(expected))
                        if lsn != expected =>
                    {
                        report_violation!(
                            findings,
                            WrongSnapshot,
                            "got LSN {lsn}, expected {expected}"
                        );
                    }
                    (Reply::Failure(kind, message), target) => {
                        check_failure(*kind, message, target, seen_lsn, findings);
                    }
                    _ => min_lsn = min_lsn.max(lsn),
                }
            }
        }
    }
}

fn check_failure(
    kind: ErrorKind,
    message: &str,
    target: Target,
    seen_lsn: Option<Lsn>,
    findings: &mut Findings,
) {
    // A volume that is being imported has no name until LSN 1.
    let seen_lsn = seen_lsn.filter(|lsn| *lsn > 0);
    let is_denial = match (kind, target) {
        (ErrorKind::VolumeNotFound | ErrorKind::VolumeRecreated, _) => seen_lsn.is_some(),
        (ErrorKind::SnapshotNotFound, Target::Snapshot(lsn)) => seen_lsn >= Some(lsn),
        _ => false,
    };
    if is_denial {
        report_violation!(
            findings,
            LostCommit,
            "{kind} after LSN {seen_lsn:?} was seen: {message}"
        );
    } else if matches!(kind, ErrorKind::Corrupt | ErrorKind::Internal) {
        report_violation!(findings, ServerError, "{kind}: {message}");
    }
}
