//! A leased snapshot stays readable (P6).

use std::collections::HashMap;

use lazypage_core::{ErrorKind, LeaseId, Lsn};

use super::{calls::Call, report_violation};
use crate::{
    event::{Reply, Target, Timestamp},
    report::Findings,
};

/// The time during which a lease certainly holds its snapshot.
struct Hold {
    lease_id: LeaseId,
    start: Timestamp,
    end: Timestamp,
}

pub fn check_leases(calls: &[Call], lease_duration_ns: u64, findings: &mut Findings) {
    let holds = collect_holds(calls, lease_duration_ns);
    for call in calls {
        let Some(&(end, last_reply)) = call.replies.last() else { continue };
        let (lsn, start) = match (call.request.target, call.find_snapshot()) {
            (Target::Snapshot(lsn), _) => (lsn, call.start),
            // The pages of a sync are read under the lease that it has just taken.
            (_, Some(snapshot)) if call.request.lease_id.is_some() => (snapshot.id.lsn, end),
            _ => continue,
        };
        let is_expired = matches!(last_reply, Reply::Failure(ErrorKind::SnapshotExpired, _));
        let mut holds = holds.get(&lsn).into_iter().flatten();
        match holds.find(|hold| hold.start <= start && end < hold.end) {
            Some(Hold { lease_id, .. }) if is_expired => {
                report_violation!(
                    findings,
                    LeasedSnapshotExpired,
                    "snapshot {lsn} expired under lease {lease_id}"
                );
            }
            Some(_) => findings.add_coverage("leased_reads", 1),
            None => findings.add_coverage("expired_unleased_reads", is_expired.into()),
        }
    }
}

fn collect_holds(calls: &[Call], lease_duration_ns: u64) -> HashMap<Lsn, Vec<Hold>> {
    let mut release_times = HashMap::new();
    for call in calls {
        for lease_id in &call.request.released_leases {
            release_times.entry(*lease_id).or_insert(call.start);
        }
    }
    let mut holds: HashMap<Lsn, Vec<Hold>> = HashMap::new();
    for call in calls {
        let Some(lease_id) = call.request.lease_id else { continue };
        let release_time = release_times.get(&lease_id).copied().unwrap_or(Timestamp::MAX);
        let end = release_time.min(call.start.saturating_add(lease_duration_ns));
        for &(start, reply) in &call.replies {
            if let Reply::Snapshot(snapshot) = reply {
                holds.entry(snapshot.id.lsn).or_default().push(Hold { lease_id, start, end });
            }
        }
    }
    holds
}
