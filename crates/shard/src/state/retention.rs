//! Which snapshots of a volume are retained: recent, leased, named and periodic ones, and those
//! that a consumer of the change feed has not read.
//!
//! Invariants:
//! - A snapshot is retained if it is at or above the snapshot floor, pinned, or periodic.
//! - A snapshot that is not retained never becomes retained again. Compaction relies on this.
//! - Every lease, name and hourly snapshot of an earlier release holds one reference to the pin of its LSN.

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    sync::Arc,
};

use lazypage_core::{
    LeaseId, Lsn, Result, SnapshotHash, SnapshotId, bail,
    limits::check_limit,
    wire::{NamedSnapshot, SnapshotInfo},
};
use serde::{Deserialize, Serialize};

use super::{
    consumers::FeedPositions,
    floor::Floor,
    periodic::{HOUR_MS, PeriodicSnapshots},
};
use crate::command::{PeriodicRetention, RetentionPeriods, Timestamp};

/// The limit on the (lease id, LSN) pairs that one device holds on one volume. A lease above it is
/// refused: evicting an older one would break the promise made to a clone of the device.
pub const MAX_LEASES_PER_DEVICE: u32 = 10_000;
/// The limit on the named snapshots of one volume.
pub const MAX_NAMED_SNAPSHOTS: usize = 10_000;

const HOURLY_PREFIX: &str = "hourly-";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Pin {
    hash: SnapshotHash,
    page_count: u32,
    reference_count: u32,
}

/// The pinned snapshots, with what a reader needs in order to open them without I/O.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Pins(BTreeMap<Lsn, Pin>);

impl Pins {
    fn add_reference(&mut self, snapshot: SnapshotInfo) {
        let pin =
            Pin { hash: snapshot.id.hash, page_count: snapshot.page_count, reference_count: 0 };
        self.0.entry(snapshot.id.lsn).or_insert(pin).reference_count += 1;
    }

    fn remove_reference(&mut self, lsn: Lsn) {
        debug_assert!(self.0.contains_key(&lsn), "the holder of LSN {lsn} has no pin");
        if let Entry::Occupied(mut entry) = self.0.entry(lsn) {
            entry.get_mut().reference_count -= 1;
            if entry.get().reference_count == 0 {
                entry.remove();
            }
        }
    }
}

/// One hold of a lease. Duplicates of a sync request may hold several LSNs under one id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lease {
    pub device: Arc<str>,
    pub deadline_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct HourlySnapshot {
    lsn: Lsn,
    created_at_ms: u64,
    deadline_ms: u64,
}

/// The retention state of one volume. Deadlines are on the shard clock.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Retention {
    snapshot_floor: Floor,
    record_floor: Floor,
    pins: Pins,
    leases: BTreeMap<(LeaseId, Lsn), Lease>,
    lease_counts: BTreeMap<Arc<str>, u32>,
    /// At or before the deadline of every lease.
    lease_deadline_ms: Option<u64>,
    /// The LSN and the creation time of each name.
    names: BTreeMap<String, (Lsn, u64)>,
    hourly_snapshots: VecDeque<HourlySnapshot>,
    /// The volume's creation, or its last entry in `hourly_snapshots`.
    last_hourly_ms: u64,
    /// Counts the changes that may have made stored data collectable.
    release_count: u64,
    shortest_record_period: Option<RecordPeriod>,
    periodic: PeriodicSnapshots,
    feed_positions: FeedPositions,
}

/// The time for which commits have kept their outcome records.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct RecordPeriod {
    record_ms: u64,
    last_commit_ms: u64,
}

impl Retention {
    pub fn new(now_ms: u64) -> Self {
        Self { last_hourly_ms: now_ms, ..Self::default() }
    }

    /// Returns the retention of a volume that has no snapshot or record before `lsn`.
    pub fn starting_at(lsn: Lsn, now_ms: u64) -> Self {
        let floor = Floor::starting_at(lsn);
        Self { snapshot_floor: floor.clone(), record_floor: floor, ..Self::new(now_ms) }
    }

    /// Returns the LSN from which every snapshot is retained.
    pub fn get_snapshot_floor(&self) -> Lsn {
        self.snapshot_floor.get_lsn().min(self.feed_positions.get_floor())
    }

    pub fn get_feed_positions(&self) -> &FeedPositions {
        &self.feed_positions
    }

    /// Calls `update`, which must not lower the snapshot floor.
    pub fn update_feed_positions(&mut self, update: impl FnOnce(&mut FeedPositions)) {
        let old_floor = self.get_snapshot_floor();
        update(&mut self.feed_positions);
        debug_assert!(
            self.get_snapshot_floor() >= old_floor,
            "an expired snapshot gets no consumer"
        );
        self.release_count += u64::from(self.get_snapshot_floor() != old_floor);
    }

    /// Returns the LSN from which every outcome record is kept.
    pub fn get_record_floor(&self) -> Lsn {
        self.record_floor.get_lsn().min(self.get_snapshot_floor())
    }

    /// Returns the LSN from which compaction keeps the outcome records, since they date the periodic
    /// snapshots. Below [`Self::get_record_floor`], release 0.4.0 may have dropped some.
    pub fn get_log_floor(&self) -> Lsn {
        self.get_record_floor().min(self.periodic.get_lsns().min().unwrap_or(Lsn::MAX))
    }

    /// Returns the shortest time for which a recent commit has kept its outcome record.
    pub fn get_shortest_record_ms(&self) -> Option<u64> {
        self.shortest_record_period.map(|period| period.record_ms)
    }

    pub fn get_release_count(&self) -> u64 {
        self.release_count
    }

    pub fn get_periodic_snapshots(&self) -> &PeriodicSnapshots {
        &self.periodic
    }

    /// Sets the volume's own retention of periodic snapshots, and expires those that exceed it.
    pub fn set_volume_retention(
        &mut self,
        retention_ms: Option<u64>,
        cluster_periods: PeriodicRetention,
        now_ms: u64,
    ) {
        self.periodic.set_volume_retention(retention_ms, cluster_periods);
        self.apply_expiry(now_ms);
    }

    /// Returns the highest retained LSN at or below `lsn`, which must not be above the head.
    pub fn find_retained_lsn(&self, lsn: Lsn) -> Option<Lsn> {
        if lsn >= self.get_snapshot_floor() {
            return Some(lsn);
        }
        let periodic_lsns = self.periodic.get_lsns();
        let periodic_lsn =
            periodic_lsns.rank(lsn).checked_sub(1).and_then(|rank| periodic_lsns.select(rank));
        self.pins.0.range(..=lsn).next_back().map(|(&lsn, _)| lsn).max(periodic_lsn)
    }

    /// Returns the pinned LSNs below the snapshot floor, ascending.
    pub fn iter_old_pins(&self) -> impl Iterator<Item = Lsn> {
        self.pins.0.range(..self.get_snapshot_floor()).map(|(&lsn, _)| lsn)
    }

    /// Returns whether `lsn`, which must not be above the head, is retained.
    pub fn is_retained(&self, lsn: Lsn) -> bool {
        lsn >= self.get_snapshot_floor()
            || self.pins.0.contains_key(&lsn)
            || self.periodic.get_lsns().contains(lsn)
    }

    /// Returns the id and page count of a pinned snapshot.
    pub fn get_pinned_snapshot(&self, lsn: Lsn) -> Option<(SnapshotId, u32)> {
        self.pins.0.get(&lsn).map(|pin| (SnapshotId { lsn, hash: pin.hash }, pin.page_count))
    }

    /// Records that a commit, whose record has the Unix time `commit_time_ms`, superseded `previous`.
    pub fn record_commit(
        &mut self,
        previous: SnapshotInfo,
        time: Timestamp,
        commit_time_ms: u64,
        periods: RetentionPeriods,
    ) {
        let lsn = previous.id.lsn;
        self.snapshot_floor.schedule_step(lsn + 1, time.clock_ms, periods.snapshot_ms);
        let record_ms = periods.record_ms.max(self.periodic.get_volume_retention_ms().unwrap_or(0));
        self.record_floor.schedule_step(lsn + 1, time.clock_ms, record_ms);
        if let Some(cluster_periods) = periods.periodic {
            let age_ms = time.clock_ms.saturating_sub(self.last_hourly_ms);
            self.periodic.record_commit(
                lsn,
                commit_time_ms,
                time.clock_ms,
                age_ms,
                cluster_periods,
            );
        }
        // A shorter period counts until the current one would have dropped its records too.
        if self.shortest_record_period.is_none_or(|shortest| {
            periods.record_ms <= shortest.record_ms
                || time.clock_ms.saturating_sub(shortest.last_commit_ms) >= periods.record_ms
        }) {
            self.shortest_record_period =
                Some(RecordPeriod { record_ms: periods.record_ms, last_commit_ms: time.clock_ms });
        }
        if periods.hourly_ms > 0 && time.clock_ms >= self.last_hourly_ms + HOUR_MS {
            self.last_hourly_ms = time.clock_ms;
            self.pins.add_reference(previous);
            self.hourly_snapshots.push_back(HourlySnapshot {
                lsn,
                created_at_ms: time.wall_ms,
                deadline_ms: time.clock_ms.saturating_add(periods.hourly_ms),
            });
        }
    }

    /// Holds `head` until `deadline_ms`, or extends an identical hold.
    pub fn take_lease(
        &mut self,
        lease_id: LeaseId,
        device: &str,
        head: SnapshotInfo,
        deadline_ms: u64,
    ) -> Result<()> {
        if let Some(lease) = self.leases.get_mut(&(lease_id, head.id.lsn)) {
            lease.deadline_ms = lease.deadline_ms.max(deadline_ms);
            return Ok(());
        }
        let (device, lease_count) = match self.lease_counts.get_key_value(device) {
            Some((device, &lease_count)) => (device.clone(), lease_count),
            None => (device.into(), 0),
        };
        if lease_count >= MAX_LEASES_PER_DEVICE {
            bail!(
                LimitExceeded,
                "device {device:?} holds {lease_count} leases on this volume, which is the \
                 limit; give each device its own token, or revoke leases"
            );
        }
        self.lease_counts.insert(device.clone(), lease_count + 1);
        debug_assert!(self.is_retained(head.id.lsn), "an expired snapshot gets no lease");
        self.leases.insert((lease_id, head.id.lsn), Lease { device, deadline_ms });
        self.pins.add_reference(head);
        self.lease_deadline_ms = self.lease_deadline_ms.into_iter().chain([deadline_ms]).min();
        Ok(())
    }

    /// Fails with `Unavailable` if `lease_id` holds a snapshot other than `lsn`.
    pub fn check_no_other_hold(&self, lease_id: LeaseId, lsn: Lsn) -> Result<()> {
        let mut holds = self.leases.range((lease_id, 0)..=(lease_id, Lsn::MAX));
        if let Some(((_, held_lsn), _)) = holds.find(|((_, held_lsn), _)| *held_lsn != lsn) {
            bail!(Unavailable, "the replayable lease {lease_id} already holds LSN {held_lsn}");
        }
        Ok(())
    }

    /// Removes every hold of `lease_id`.
    pub fn release_lease(&mut self, lease_id: LeaseId) {
        let holds = self.leases.range((lease_id, 0)..=(lease_id, Lsn::MAX));
        self.remove_leases(holds.map(|(&key, _)| key).collect());
    }

    pub fn has_device(&self, device: &str) -> bool {
        self.lease_counts.contains_key(device)
    }

    /// Removes every lease that satisfies `predicate`.
    pub fn release_matching_leases(&mut self, predicate: impl Fn(&Lease) -> bool) {
        let holds = self.leases.iter().filter(|(_, lease)| predicate(lease));
        self.remove_leases(holds.map(|(&key, _)| key).collect());
    }

    fn remove_leases(&mut self, keys: Vec<(LeaseId, Lsn)>) {
        for key in keys {
            let Some(lease) = self.leases.remove(&key) else { continue };
            if let Entry::Occupied(mut entry) = self.lease_counts.entry(lease.device) {
                *entry.get_mut() -= 1;
                if *entry.get() == 0 {
                    entry.remove();
                }
            }
            self.unpin_snapshot(key.1);
        }
        if self.leases.is_empty() {
            self.lease_deadline_ms = None;
        }
    }

    fn unpin_snapshot(&mut self, lsn: Lsn) {
        self.pins.remove_reference(lsn);
        self.release_count += u64::from(!self.is_retained(lsn));
    }

    pub fn get_leases(&self) -> &BTreeMap<(LeaseId, Lsn), Lease> {
        &self.leases
    }

    /// Names a retained snapshot. Naming the same LSN again has no effect.
    pub fn create_name(&mut self, name: &str, snapshot: SnapshotInfo, wall_ms: u64) -> Result<()> {
        let lsn = snapshot.id.lsn;
        match self.names.get(name) {
            Some(&(named_lsn, _)) if named_lsn == lsn => return Ok(()),
            Some((named_lsn, _)) => {
                bail!(InvalidArgument, "snapshot name {name:?} already refers to LSN {named_lsn}")
            }
            None if name.starts_with(HOURLY_PREFIX) => {
                bail!(InvalidArgument, "the prefix {HOURLY_PREFIX:?} of {name:?} is reserved")
            }
            None => {}
        }
        check_limit("the number of named snapshots", self.names.len() + 1, MAX_NAMED_SNAPSHOTS)?;
        debug_assert!(self.is_retained(lsn), "an expired snapshot gets no name");
        self.names.insert(name.to_owned(), (lsn, wall_ms));
        self.pins.add_reference(snapshot);
        Ok(())
    }

    /// Deletes a named or hourly snapshot, if it is still listed exactly as `snapshot`.
    pub fn delete_name(&mut self, snapshot: &NamedSnapshot) -> Result<()> {
        let NamedSnapshot { name, lsn, .. } = snapshot;
        if !self.list_named_snapshots().contains(snapshot) {
            bail!(SnapshotNotFound, "the snapshot {name:?} at LSN {lsn} is already deleted");
        }
        if !snapshot.is_automatic {
            self.names.remove(name);
        } else if let Some(index) = self.hourly_snapshots.iter().position(|it| it.lsn == *lsn) {
            self.hourly_snapshots.remove(index);
        }
        self.unpin_snapshot(*lsn);
        Ok(())
    }

    /// Returns the named and hourly snapshots, ascending by LSN.
    pub fn list_named_snapshots(&self) -> Vec<NamedSnapshot> {
        let named = self.names.iter().map(|(name, &(lsn, created_at_ms))| NamedSnapshot {
            name: name.clone(),
            lsn,
            created_at_ms,
            is_automatic: false,
        });
        let hourly = self.hourly_snapshots.iter().map(|snapshot| NamedSnapshot {
            name: format_hourly_name(snapshot.lsn),
            lsn: snapshot.lsn,
            created_at_ms: snapshot.created_at_ms,
            is_automatic: true,
        });
        let mut snapshots: Vec<_> = named.chain(hourly).collect();
        snapshots.sort_by_key(|snapshot| snapshot.lsn);
        snapshots
    }

    /// Translates every deadline to another clock, which reads `now_ms`.
    pub fn translate_deadlines(&mut self, translate: impl Fn(u64) -> u64 + Copy, now_ms: u64) {
        self.leases.values_mut().for_each(|it| it.deadline_ms = translate(it.deadline_ms));
        self.lease_deadline_ms = self.lease_deadline_ms.map(translate);
        self.snapshot_floor.translate_deadlines(translate);
        self.record_floor.translate_deadlines(translate);
        self.periodic.translate_deadlines(translate);
        // The cluster with the other clock has other consumers.
        self.feed_positions = FeedPositions::default();
        if let Some(period) = &mut self.shortest_record_period {
            period.last_commit_ms = translate(period.last_commit_ms);
        }
        for snapshot in &mut self.hourly_snapshots {
            snapshot.deadline_ms = translate(snapshot.deadline_ms);
        }
        self.last_hourly_ms = now_ms;
    }

    /// Returns a time at or before the next expiry.
    pub fn get_next_deadline(&self) -> Option<u64> {
        let deadlines = [
            self.snapshot_floor.get_next_deadline(),
            self.record_floor.get_next_deadline(),
            self.lease_deadline_ms,
            self.periodic.get_next_deadline(),
            self.feed_positions.get_next_deadline(),
            self.hourly_snapshots.front().map(|snapshot| snapshot.deadline_ms),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Expires everything that is due at `now_ms`.
    pub fn apply_expiry(&mut self, now_ms: u64) {
        let floors = (self.get_snapshot_floor(), self.get_record_floor());
        self.snapshot_floor.apply_expiry(now_ms);
        self.record_floor.apply_expiry(now_ms);
        self.feed_positions.apply_expiry(now_ms);
        self.release_count += u64::from(self.periodic.apply_expiry(now_ms));
        while let Some(hourly) = self.hourly_snapshots.pop_front_if(|s| s.deadline_ms <= now_ms) {
            self.unpin_snapshot(hourly.lsn);
        }
        if self.lease_deadline_ms.is_some_and(|deadline_ms| deadline_ms <= now_ms) {
            self.release_matching_leases(|lease| lease.deadline_ms <= now_ms);
            self.lease_deadline_ms = self.leases.values().map(|lease| lease.deadline_ms).min();
        }
        self.release_count +=
            u64::from(floors != (self.get_snapshot_floor(), self.get_record_floor()));
    }
}

fn format_hourly_name(lsn: Lsn) -> String {
    format!("{HOURLY_PREFIX}{lsn}")
}
