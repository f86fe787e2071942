//! Finds a snapshot by its time, and sets how long periodic snapshots are retained.

use std::{ops::RangeInclusive, time::Duration};

use lazypage_core::{Lsn, Result, TransactionId, VolumeId, bail, wire::CommitInfo};
use serde::{Deserialize, Serialize};

use crate::{
    Shard,
    command::{Operation, PeriodicRetention, VolumeOperation},
    shard::convert_to_millis,
};

/// The limit on a volume's own retention. A volume that is written in every minute of it adds
/// about 1 MB to each checkpoint.
const MAX_RETENTION_DAYS: u64 = 366;
/// The cluster version from which a commit is not dated before its predecessor.
pub(crate) const TIME_ORDER_CLUSTER_VERSION: u32 = 5;
/// A commit that is dated further after its successor had a wrong clock. Without this limit, one commit
/// from the next year would give its date to all commits until then.
const MAX_CLOCK_REGRESSION_MS: u64 = 60 * 60 * 1000;
/// How many commits a lookup searches for one that is dated after its successors. Release 0.4.0 dated a
/// write at its arrival, and up to this many writes waited for one volume.
const UNORDERED_COMMIT_COUNT: u32 = 4096;
/// A volume remembers this many corrections. Beyond that, the two oldest become one.
const MAX_CLOCK_CORRECTION_COUNT: usize = 64;

/// Returns the time of a commit whose leader's clock reads `time_ms`, after one of `previous_time_ms`.
pub(crate) fn order_commit_time(time_ms: u64, previous_time_ms: u64) -> u64 {
    match previous_time_ms.saturating_sub(time_ms) {
        1..=MAX_CLOCK_REGRESSION_MS => previous_time_ms,
        _ => time_ms,
    }
}

/// A commit that is dated before its predecessor.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct ClockCorrection {
    lsn: Lsn,
    time_ms: u64,
    previous_time_ms: u64,
}

/// The corrections of a volume, ascending by LSN. Its commit times ascend between two of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClockCorrections {
    corrections: Vec<ClockCorrection>,
}

impl ClockCorrections {
    /// Records the commit `lsn`, if its `time_ms` is before the `previous_time_ms` of its predecessor.
    pub fn add_commit(&mut self, lsn: Lsn, time_ms: u64, previous_time_ms: u64) {
        if time_ms >= previous_time_ms {
            return;
        }
        self.corrections.push(ClockCorrection { lsn, time_ms, previous_time_ms });
        if self.corrections.len() > MAX_CLOCK_CORRECTION_COUNT {
            let oldest = self.corrections.remove(0);
            let merged = &mut self.corrections[0];
            merged.time_ms = merged.time_ms.min(oldest.time_ms);
            merged.previous_time_ms = merged.previous_time_ms.max(oldest.previous_time_ms);
        }
    }

    /// Returns the commits with ascending times among which `time_ms` falls. It fails if the clock has
    /// read that time twice, unless the first of those periods ends after `now_ms`, and so is wrong.
    fn find_ascending_lsns(&self, time_ms: u64, now_ms: u64) -> Result<RangeInclusive<Lsn>> {
        let mut first_lsn = 0;
        for it in self.corrections.iter().filter(|it| it.time_ms <= time_ms) {
            if time_ms < it.previous_time_ms && it.previous_time_ms <= now_ms {
                bail!(
                    InvalidArgument,
                    "the time is ambiguous, because the leader's clock was set back across it before LSN {}: \
                     select the snapshot by its LSN",
                    it.lsn
                );
            }
            first_lsn = it.lsn;
        }
        let next = self.corrections.iter().find(|it| it.lsn > first_lsn);
        Ok(first_lsn..=next.map_or(Lsn::MAX, |it| it.lsn - 1))
    }
}

impl Shard {
    pub(crate) fn get_periodic_retention(&self) -> PeriodicRetention {
        let config = &self.config;
        let has_minutes = config.snapshot_retention >= Duration::from_secs(60);
        PeriodicRetention {
            minute_ms: if has_minutes { convert_to_millis(config.minute_retention) } else { 0 },
            hour_ms: convert_to_millis(config.hourly_retention),
        }
    }

    /// Retains a snapshot of each minute for `retention_ms`, and no older hourly one, once for each
    /// `transaction_id`. `None` selects the cluster's periods.
    pub async fn set_retention(
        &self,
        volume_id: VolumeId,
        transaction_id: TransactionId,
        retention_ms: Option<u64>,
    ) -> Result<()> {
        if retention_ms > Some(MAX_RETENTION_DAYS * 24 * 60 * 60 * 1000) {
            bail!(LimitExceeded, "the retention is above the limit of {MAX_RETENTION_DAYS} days");
        }
        let cluster_periods = self.get_periodic_retention();
        let operation = VolumeOperation::SetRetention { retention_ms, cluster_periods };
        let operation = Operation::Deduplicated(transaction_id, volume_id, operation);
        self.propose_operation(operation).await.map(drop)
    }

    /// Returns the commit of the newest retained snapshot at or before the Unix time `time_ms`.
    ///
    /// A commit has the time of its leader's clock, or that of its predecessor.
    pub async fn find_snapshot_by_time(
        &self,
        volume_id: VolumeId,
        time_ms: u64,
    ) -> Result<CommitInfo> {
        // The commits up to `low` are at or before the time, or have no record.
        let (head_lsn, now_ms) =
            (self.get_head(volume_id)?.snapshot.id.lsn, (self.config.wall_clock.0)());
        let corrections = self.lock_state().get_volume(volume_id)?.clock_corrections.clone();
        let lsns = corrections.find_ascending_lsns(time_ms, now_ms)?;
        let (mut low, mut high) = (*lsns.start(), head_lsn.min(*lsns.end()));
        while low < high {
            let middle = low + (high - low).div_ceil(2);
            match self.find_commit(volume_id, middle).await? {
                Some(commit) if commit.time_ms > time_ms => high = middle - 1,
                _ => low = middle,
            }
        }
        while *lsns.start() == 0
            && let Some(lsn) = self.find_unordered_commit(volume_id, low, time_ms).await?
        {
            low = lsn - 1;
        }
        let name = self.get_volume_info(volume_id)?.name;
        if low == 0 {
            bail!(SnapshotNotFound, "volume {name:?} has no commit at or before that time");
        }
        let find_retained_lsn = |lsn| -> Result<_> {
            Ok(self.lock_state().get_volume(volume_id)?.retention.find_retained_lsn(lsn))
        };
        while let Some(lsn) = find_retained_lsn(low)?
            && let Some(commit) = self.find_commit(volume_id, lsn).await?
        {
            if commit.time_ms <= time_ms && commit.is_retained {
                return Ok(commit);
            }
            low = lsn - 1;
        }
        bail!(SnapshotExpired, "volume {name:?} retains no snapshot from that time or before it")
    }

    /// Returns the first of the last commits up to `until` that is after `time_ms`, which `until` is not.
    async fn find_unordered_commit(
        &self,
        volume_id: VolumeId,
        until: Lsn,
        time_ms: u64,
    ) -> Result<Option<Lsn>> {
        let commits = self.list_commits(volume_id, Some(until), UNORDERED_COMMIT_COUNT).await?;
        let is_later = |commit: &&CommitInfo| order_commit_time(time_ms, commit.time_ms) > time_ms;
        Ok(commits.iter().rfind(is_later).map(|commit| commit.lsn))
    }

    /// Returns the commit `lsn`, unless its outcome record has expired.
    async fn find_commit(&self, volume_id: VolumeId, lsn: Lsn) -> Result<Option<CommitInfo>> {
        let commits = self.list_commits(volume_id, Some(lsn), 1).await?;
        Ok(commits.into_iter().find(|commit| commit.lsn == lsn))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Compares the lookup with a scan, for every sequence of 6 commits with 4 times.
    #[test]
    fn lookup_finds_the_only_crossing_of_a_time_or_fails() {
        for code in 0..4u64.pow(6) {
            let times = Vec::from_iter((0..6).map(|index| 1 + (code >> (2 * index) & 3)));
            let mut corrections = ClockCorrections::default();
            for (lsn, pair) in (2..).zip(times.windows(2)) {
                corrections.add_commit(lsn, pair[1], pair[0]);
            }
            for time_ms in 0..=4 {
                let earlier_count = times.iter().take_while(|it| **it <= time_ms).count();
                let is_unique = times[earlier_count..].iter().all(|it| *it > time_ms);
                let lsns = corrections.find_ascending_lsns(time_ms, 4);
                assert_eq!(lsns.is_ok(), is_unique, "{times:?} at {time_ms}");
                assert!(lsns.is_err() || lsns.unwrap().contains(&(earlier_count as Lsn)));
            }
        }
    }

    #[test]
    fn merged_corrections_keep_their_times_ambiguous() {
        let mut corrections = ClockCorrections::default();
        (1..=100).for_each(|lsn| corrections.add_commit(lsn, 10 * lsn, 10 * lsn + 5));
        assert_eq!(corrections.corrections.len(), MAX_CLOCK_CORRECTION_COUNT);
        assert!((1..=100).all(|lsn| corrections.find_ascending_lsns(10 * lsn, 2000).is_err()));
        assert_eq!(corrections.find_ascending_lsns(1000, 1000).unwrap(), 100..=Lsn::MAX);
    }
}
