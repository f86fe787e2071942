//! The snapshots that were the head at the end of a minute or of an hour.
//!
//! The first commit of a minute retains the snapshot that it supersedes, so an idle volume needs no
//! timer. Unix time selects the snapshots, and the shard clock expires them. Each costs about two
//! bytes of every checkpoint: its hash and its time are in the records of the layers.
//!
//! Invariant: `lsns` is the union of `hourly_lsns` and its own LSNs from the minute floor on.

use lazypage_core::Lsn;
use lazypage_layers::LsnSet;
use serde::{Deserialize, Serialize};

use super::floor::Floor;
use crate::command::PeriodicRetention;

const MINUTE_MS: u64 = 60 * 1000;
pub(super) const HOUR_MS: u64 = 60 * MINUTE_MS;

/// The periodic snapshots of one volume.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PeriodicSnapshots {
    lsns: LsnSet,
    hourly_lsns: LsnSet,
    minute_floor: Floor,
    hour_floor: Floor,
    /// The periods from which the deadlines of the floors are computed.
    periods: PeriodicRetention,
    /// Replaces both of the cluster's periods.
    volume_retention_ms: Option<u64>,
    /// The Unix time of the last commit, in minutes.
    last_commit_minute: u64,
}

impl PeriodicSnapshots {
    pub fn get_lsns(&self) -> &LsnSet {
        &self.lsns
    }

    pub fn get_volume_retention_ms(&self) -> Option<u64> {
        self.volume_retention_ms
    }

    /// Sets the volume's own period. It also applies to the snapshots that have not expired.
    pub fn set_volume_retention(
        &mut self,
        retention_ms: Option<u64>,
        cluster_periods: PeriodicRetention,
    ) {
        self.volume_retention_ms = retention_ms;
        self.update_periods(cluster_periods);
    }

    fn update_periods(&mut self, cluster_periods: PeriodicRetention) {
        let own_periods = self
            .volume_retention_ms
            .map(|minute_ms| PeriodicRetention { minute_ms, hour_ms: minute_ms });
        let (old, new) = (self.periods, own_periods.unwrap_or(cluster_periods));
        if old != new {
            self.minute_floor.change_retention(old.minute_ms, new.minute_ms);
            self.hour_floor.change_retention(old.hour_ms, new.hour_ms);
            self.periods = new;
        }
    }

    /// Records that a commit of the Unix time `commit_time_ms` superseded the snapshot `lsn`.
    pub fn record_commit(
        &mut self,
        lsn: Lsn,
        commit_time_ms: u64,
        clock_ms: u64,
        volume_age_ms: u64,
        cluster_periods: PeriodicRetention,
    ) {
        self.update_periods(cluster_periods);
        let PeriodicRetention { minute_ms, hour_ms } = self.periods;
        let minute = commit_time_ms / MINUTE_MS;
        let previous_minute = std::mem::replace(&mut self.last_commit_minute, minute);
        // Without minute snapshots, what a new volume retains does not depend on the time of day.
        let is_hourly = minute / 60 != previous_minute / 60
            && hour_ms > 0
            && (minute_ms > 0 || volume_age_ms >= HOUR_MS);
        if lsn == 0 || minute == previous_minute || (minute_ms == 0 && !is_hourly) {
            return;
        }
        self.lsns.make_mut().insert(lsn);
        self.minute_floor.schedule_step(lsn + 1, clock_ms, minute_ms);
        if is_hourly {
            self.hourly_lsns.make_mut().insert(lsn);
            self.hour_floor.schedule_step(lsn + 1, clock_ms, hour_ms);
        }
    }

    pub fn get_next_deadline(&self) -> Option<u64> {
        let floors = [&self.minute_floor, &self.hour_floor];
        floors.into_iter().filter_map(Floor::get_next_deadline).min()
    }

    /// Translates every deadline to another clock.
    pub fn translate_deadlines(&mut self, translate: impl Fn(u64) -> u64 + Copy) {
        self.minute_floor.translate_deadlines(translate);
        self.hour_floor.translate_deadlines(translate);
    }

    /// Expires the snapshots that are due at `now_ms`, and returns whether there were any.
    pub fn apply_expiry(&mut self, now_ms: u64) -> bool {
        if self.get_next_deadline().is_none_or(|deadline_ms| deadline_ms > now_ms) {
            return false;
        }
        let old_count = self.lsns.len();
        self.minute_floor.apply_expiry(now_ms);
        self.hour_floor.apply_expiry(now_ms);
        self.hourly_lsns.make_mut().remove_range(..self.hour_floor.get_lsn());
        let lsns = self.lsns.make_mut();
        lsns.remove_range(..self.minute_floor.get_lsn());
        *lsns |= &*self.hourly_lsns;
        lsns.len() < old_count
    }
}
