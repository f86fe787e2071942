//! Keeps full object storage from blocking the flush and the checkpoint that would free space.
//!
//! Garbage is swept only after a checkpoint, and a checkpoint needs a flush. So the objects of a step
//! that has found no space are deleted at once, and a compaction leaves the last space to the flush.
//! A tier merge frees nothing, so it also leaves the space that the relocations after a purge need
//! (`journal/bugs/bug-k721-full-disk-keeps-log-after-purge.md`).

use std::{collections::BTreeMap, time::Duration};

use lazypage_consensus::DiskPressure;
use lazypage_core::{Error, Result};
use lazypage_layers::ObjectId;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::sweep::LATE_PUT_DELAY;
use crate::{Shard, command::Operation, naming::NameReservation};

/// The text of `ENOSPC`. A store also uses it when it refuses a layer to keep its reserve.
const NO_SPACE_MESSAGE: &str = "No space left on device";
/// For this long after a compaction has found no space, compactions only free objects.
const SHORTAGE_DURATION: Duration = Duration::from_secs(60);
/// For this long after a tier merge was discarded, none is planned.
const TIER_MERGE_DELAY: Duration = Duration::from_secs(60);
/// A smaller compaction does not change the disk pressure noticeably.
const MIN_MEASURED_BYTES: u64 = 1 << 20;
/// Further abandoned objects are left to the sweep.
const MAX_ABANDONED_COUNT: usize = 1024;
const DELETE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct FullStorageState {
    /// The objects that no command refers to or ever will, with the time of their step's failure.
    abandoned_objects: Mutex<BTreeMap<ObjectId, Instant>>,
    /// When a compaction last found no space.
    shortage_time: Mutex<Option<Instant>>,
    /// When a tier merge was last discarded.
    discard_time: Mutex<Option<Instant>>,
}

fn is_out_of_space(error: &Error) -> bool {
    error.message.contains(NO_SPACE_MESSAGE)
}

impl Shard {
    pub(super) fn is_space_short(&self) -> bool {
        let shortage_time = *self.background.full_storage.shortage_time.lock();
        shortage_time.is_some_and(|time| time.elapsed() < SHORTAGE_DURATION)
    }

    pub(super) fn should_skip_tier_merges(&self) -> bool {
        let discard_time = *self.background.full_storage.discard_time.lock();
        self.group.get_disk_pressure() != DiskPressure::None
            || discard_time.is_some_and(|time| time.elapsed() < TIER_MERGE_DELAY)
    }

    /// Decides on a compaction that has stored `output_bytes` under `names`. Its inputs stay until the
    /// next checkpoint, and longer if other volumes share their objects. On nearly full disks, it
    /// deletes the output of a tier merge and returns false, and fails unless the tails can still be flushed.
    pub(super) async fn admit_compaction(
        &self,
        names: &NameReservation,
        output_bytes: u64,
        has_tier_merge: bool,
    ) -> Result<bool> {
        let is_measured = output_bytes >= MIN_MEASURED_BYTES;
        if is_measured && (has_tier_merge || self.lock_state().get_unflushed_bytes() > 0) {
            // Each voter measures its free space after an fsync.
            self.propose_in_term(names.term, Operation::Tick).await?;
        }
        match self.group.get_disk_pressure() {
            DiskPressure::None => Ok(true),
            _ if is_measured && has_tier_merge => {
                *self.background.full_storage.discard_time.lock() = Some(Instant::now());
                self.delete_abandoned_objects(names).await;
                Ok(false)
            }
            _ => self.flush_intact_tails().await.and(Ok(true)),
        }
    }

    /// Like [`Self::abandon_objects`], for a compaction.
    pub(super) async fn abandon_compaction(&self, names: &NameReservation, error: &Error) {
        if is_out_of_space(error) {
            *self.background.full_storage.shortage_time.lock() = Some(Instant::now());
        }
        self.abandon_objects(names, error).await;
    }

    /// Deletes the objects of `names` if their step has failed for lack of space. No command that
    /// refers to them may have been proposed.
    pub(super) async fn abandon_objects(&self, names: &NameReservation, error: &Error) {
        if is_out_of_space(error) {
            self.delete_abandoned_objects(names).await;
        }
    }

    async fn delete_abandoned_objects(&self, names: &NameReservation) {
        let (abandoned, start_time) =
            (&self.background.full_storage.abandoned_objects, Instant::now());
        let object_ids = {
            let mut abandoned = abandoned.lock();
            let remaining_count = MAX_ABANDONED_COUNT - abandoned.len();
            let new_ids = names.list_object_ids().into_iter().take(remaining_count);
            abandoned.extend(new_ids.map(|object_id| (object_id, start_time)));
            abandoned.keys().copied().collect()
        };
        if let Ok(Ok(())) =
            timeout(DELETE_TIMEOUT, self.delete_unreferenced_layers(object_ids)).await
        {
            // A put that was cancelled may still complete, so the next failure deletes it again.
            abandoned.lock().retain(|_, time| *time + LATE_PUT_DELAY > start_time);
        }
    }
}
