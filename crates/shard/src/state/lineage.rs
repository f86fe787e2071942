//! What separates a volume from the other volumes that have had its name, and from its lost commits.
//!
//! An access token names volumes only by name. So a volume that takes the name of another refuses the
//! tokens that were issued before. The home shard of a name remembers that it was used: each deletion
//! *retires* the name there first.

use std::collections::BTreeMap;

use lazypage_core::{Digest, Lsn, OutcomeRecord, Result, VolumeId, bail, wire::EarlierHistory};
use serde::{Deserialize, Serialize};

use super::{ShardHeader, Volume};

/// The cluster version from which commands have a [`Lineage`] or a [`RetiredName`].
pub const LINEAGE_CLUSTER_VERSION: u32 = 5;
/// A shard remembers at least this many retired names.
const MIN_RETIRED_NAME_COUNT: usize = 65_536;
/// Above the minimum, the oldest names are forgotten in batches of this size.
const EVICTION_BATCH_SIZE: usize = 1024;
/// Above this, the two oldest periods of a volume are merged.
const MAX_REFUSED_PERIOD_COUNT: usize = 16;

/// The tokens that were issued in `start_ms..end_ms` of Unix time are meant for another volume.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct RefusedPeriod {
    start_ms: u64,
    end_ms: u64,
    /// The device that created the volume with such a token.
    exempt_device: Option<String>,
}

/// It is empty for a volume that is the first with its name, and was not imported, forked or recovered.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// Oldest first.
    earlier_histories: Vec<EarlierHistory>,
    /// Oldest first.
    refused_periods: Vec<RefusedPeriod>,
    /// The Unix time at which the import of this volume, or of the one that it was forked from, was
    /// committed. The file may contain any earlier write. It is `Some(0)` during the import.
    pub imported_at_ms: Option<u64>,
    /// The volume that had the name before this import or fork.
    pub replaced_id: Option<VolumeId>,
    /// Whether the operator has declared that the imported file contains no write to this volume.
    pub is_declared_new: bool,
}

impl Lineage {
    /// Records that another volume may have had the name in `start_ms..end_ms`.
    pub fn add_namesake(&mut self, start_ms: u64, end_ms: u64, exempt_device: Option<&str>) {
        let namesakes = self.earlier_histories.extract_if(.., |it| it.volume_id.is_none());
        let start_time_ms = namesakes.map(|it| it.start_time_ms).fold(start_ms, u64::min);
        let (end_time_ms, unrelated) = (Some(end_ms), EarlierHistory::default());
        self.earlier_histories.push(EarlierHistory { start_time_ms, end_time_ms, ..unrelated });
        self.add_refused_period(start_ms, end_ms, exempt_device);
    }

    /// Refuses the tokens from `start_ms` until the next [`Volume::record_recovery`].
    pub fn refuse_tokens_until_recovery(&mut self, start_ms: u64) {
        self.add_refused_period(start_ms, u64::MAX, None);
    }

    fn add_refused_period(&mut self, start_ms: u64, end_ms: u64, exempt_device: Option<&str>) {
        let (periods, exempt_device) = (&mut self.refused_periods, exempt_device.map(Into::into));
        periods.push(RefusedPeriod { start_ms, end_ms, exempt_device });
        if periods.len() > MAX_REFUSED_PERIOD_COUNT {
            let oldest = periods.remove(0);
            periods[0].start_ms = periods[0].start_ms.min(oldest.start_ms);
            periods[0].end_ms = periods[0].end_ms.max(oldest.end_ms);
        }
    }

    /// Accepts exactly the tokens that the volume of `retired_name` accepted.
    pub fn inherit_tokens(&mut self, retired_name: Option<&RetiredName>) {
        self.refused_periods = retired_name.map_or(Vec::new(), |it| it.refused_periods.clone());
    }
}

/// The last volume that has given up a name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RetiredName {
    pub(crate) volume_id: VolumeId,
    refused_periods: Vec<RefusedPeriod>,
    /// The Unix time of its home shard, which decides the order of eviction.
    time_ms: u64,
    /// Whether it had a commit. An import to its name is then a restore.
    pub(crate) has_commit: bool,
}

/// The retired names of a home shard, by their digests.
pub(crate) type RetiredNames = BTreeMap<Digest, RetiredName>;

impl ShardHeader {
    pub fn find_retired_name(&self, name: &str) -> Option<&RetiredName> {
        self.retired_names.get(&Digest::hash_bytes(name.as_bytes()))
    }

    /// Returns whether the shard remembers a deleted volume with `name`, also from an earlier release.
    pub fn has_retired_name(&self, name: &str) -> bool {
        self.find_retired_name(name).is_some()
            || self.deleted_names.contains_id(&Digest::hash_bytes(name.as_bytes()))
    }

    pub(crate) fn retire_name(&mut self, digest: Digest, retired_name: RetiredName) {
        self.retired_names
            .insert(digest, RetiredName { time_ms: self.time.wall_ms, ..retired_name });
        self.evict_retired_names();
    }

    /// Adds those of `older_names` that are absent.
    pub(super) fn adopt_retired_names(&mut self, older_names: RetiredNames) {
        for (digest, retired_name) in older_names {
            self.retired_names.entry(digest).or_insert(retired_name);
        }
        self.evict_retired_names();
    }

    fn evict_retired_names(&mut self) {
        let names = &mut self.retired_names;
        if names.len() >= MIN_RETIRED_NAME_COUNT + EVICTION_BATCH_SIZE {
            let mut keys = Vec::from_iter(names.iter().map(|(digest, it)| (it.time_ms, *digest)));
            let (oldest, ..) = keys.select_nth_unstable(names.len() - MIN_RETIRED_NAME_COUNT);
            oldest.iter().for_each(|(_, digest)| _ = names.remove(digest));
        }
    }
}

impl Volume {
    /// Returns the record with which the volume gives up its name.
    pub fn build_retired_name(&self) -> RetiredName {
        let refused_periods = self.lineage.refused_periods.clone();
        let (volume_id, has_commit) = (self.head.snapshot.volume_id, self.head.snapshot.id.lsn > 0);
        RetiredName { volume_id, refused_periods, time_ms: 0, has_commit }
    }

    /// Returns whether the volume has the id `volume_id`, or had it before a recovery.
    pub fn has_had_id(&self, volume_id: VolumeId) -> bool {
        let has_id =
            |it: &EarlierHistory| it.volume_id == Some(volume_id) && it.end_time_ms.is_some();
        volume_id == self.head.snapshot.volume_id
            || self.list_earlier_histories().iter().any(has_id)
    }

    /// Fails unless a token of `device` that names this volume and has `issue_time_ms` is meant for it.
    pub fn check_token(&self, device: &str, issue_time_ms: Option<u64>) -> Result<()> {
        let refusal = self.lineage.refused_periods.iter().find(|period| {
            (period.start_ms..period.end_ms).contains(&issue_time_ms.unwrap_or(0))
                && period.exempt_device.as_deref() != Some(device)
        });
        let Some(RefusedPeriod { end_ms, .. }) = refusal else { return Ok(()) };
        bail!(
            PermissionDenied,
            "the token may be for another volume that was named {:?}; issue a new one, whose `iat` is \
             {} or later",
            self.name,
            end_ms / 1000
        )
    }

    /// Records that a recovery at the Unix time `time_ms` continues from the head, with a new id.
    pub(super) fn record_recovery(&mut self, time_ms: u64) {
        let open_periods =
            self.lineage.refused_periods.iter_mut().filter(|it| it.end_ms == u64::MAX);
        open_periods.for_each(|period| period.end_ms = time_ms);
        let head = self.head.snapshot;
        self.lineage.earlier_histories.push(EarlierHistory {
            start_time_ms: 0,
            volume_id: Some(head.volume_id),
            last_shared_lsn: head.id.lsn,
            end_time_ms: Some(time_ms),
        });
    }

    /// Returns the lineage of a fork at `lsn`, which continues this volume under another name.
    pub fn build_fork_lineage(&self, lsn: Lsn) -> Lineage {
        let own = (Some(self.head.snapshot.volume_id), lsn);
        let earlier = self.list_earlier_histories().into_iter().filter(|it| it.volume_id.is_some());
        let shared = earlier.map(|it| (it.volume_id, it.last_shared_lsn.min(lsn))).chain([own]);
        let convert = |(volume_id, last_shared_lsn)| EarlierHistory {
            volume_id,
            last_shared_lsn,
            ..EarlierHistory::default()
        };
        Lineage {
            earlier_histories: shared.map(convert).collect(),
            // The imported file is LSN 1.
            imported_at_ms: self.get_import_time_ms().filter(|_| lsn > 0),
            is_declared_new: self.lineage.is_declared_new,
            ..Lineage::default()
        }
    }

    /// Returns the Unix time before which a write may be in an imported file, and so have no record.
    pub fn get_import_time_ms(&self) -> Option<u64> {
        self.lineage.imported_at_ms.max(self.restored_at_ms)
    }

    /// Returns whether it is an import or a fork that may continue an earlier volume with its name.
    pub fn is_replacement(&self) -> bool {
        self.restored_at_ms.is_some() || self.lineage.replaced_id.is_some()
    }

    /// Returns whether the first snapshot of this import or fork may contain the commit `record` of `other`.
    pub fn may_contain_commit(&self, other: &Volume, record: &OutcomeRecord) -> bool {
        let Some(origin) = &self.fork_origin else { return true };
        let histories = self.lineage.earlier_histories.iter();
        let shared = histories.filter(|it| it.volume_id.is_some_and(|id| other.has_had_id(id)));
        self.lineage.imported_at_ms >= Some(record.time_ms)
            || match shared.map(|history| history.last_shared_lsn).max() {
                Some(last_shared_lsn) => record.lsn <= last_shared_lsn,
                // A fork of release 0.4.0 has no lineage.
                None => other.ancestor_id.is_some_and(|id| origin.ancestor_ids.contains(&id)),
            }
    }

    /// Lists the earlier histories, also those that only the fields of release 0.4.0 show.
    pub fn list_earlier_histories(&self) -> Vec<EarlierHistory> {
        let mut histories = self.lineage.earlier_histories.clone();
        for predecessor in self.predecessors.iter().map(|it| it.to_earlier_history()) {
            if histories.iter().all(|history| history.volume_id != predecessor.volume_id) {
                histories.push(predecessor);
            }
        }
        // An imported file starts at LSN 1 again.
        if self.restored_at_ms.is_some() && self.fork_origin.is_none() {
            histories
                .push(EarlierHistory { end_time_ms: self.restored_at_ms, ..Default::default() });
        }
        histories
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn oldest_retired_names_are_evicted_above_the_minimum() {
        let (mut header, retired_name) =
            (ShardHeader::default(), Volume::default().build_retired_name());
        for number in 0..MIN_RETIRED_NAME_COUNT + EVICTION_BATCH_SIZE {
            header.time.wall_ms += 1;
            header.retire_name(
                Digest::hash_bytes(number.to_string().as_bytes()),
                retired_name.clone(),
            );
        }
        assert_eq!(header.retired_names.len(), MIN_RETIRED_NAME_COUNT);
        assert!(!header.has_retired_name(&(EVICTION_BATCH_SIZE - 1).to_string()));
        assert!(header.has_retired_name(&EVICTION_BATCH_SIZE.to_string()));
    }

    proptest! {
        #[test]
        fn token_from_the_period_of_any_namesake_is_refused(
            periods in prop::collection::vec((0..1000u64, 1..20u64), 1..3 * MAX_REFUSED_PERIOD_COUNT),
        ) {
            let mut volume = Volume::default();
            for (start_ms, duration_ms) in &periods {
                volume.lineage.add_namesake(*start_ms, start_ms + duration_ms, None);
            }
            prop_assert!(volume.lineage.refused_periods.len() <= MAX_REFUSED_PERIOD_COUNT);
            prop_assert!(volume.check_token("tablet", Some(1020)).is_ok());
            for (start_ms, duration_ms) in periods {
                prop_assert!(volume.check_token("tablet", Some(start_ms)).is_err());
                prop_assert!(volume.check_token("tablet", Some(start_ms + duration_ms - 1)).is_err());
            }
        }
    }
}
