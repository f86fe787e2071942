//! Keeps the recordings of refused writes whose device had gone before their outcomes.
//!
//! A refusal is sent with its recording. Without this cache the repetition would record all writes
//! again, and so never answer in a wake that is shorter than that.

use lazypage_core::{Digest, TransactionId, VolumeId, count_memory_bytes};
use quick_cache::{Weighter, sync::Cache};

use super::recording::Recording;

const CAPACITY_BYTES: u64 = 8 << 20;
/// So few that the cache has one shard, which holds a recording of almost its capacity.
const ESTIMATED_ENTRY_COUNT: usize = 32;

/// The volume, the device, and the id and digest of the write.
pub type RecordingKey = (VolumeId, String, TransactionId, Digest);

#[derive(Clone)]
struct RecordingWeighter;

impl Weighter<RecordingKey, Recording> for RecordingWeighter {
    fn weight(&self, key: &RecordingKey, recording: &Recording) -> u64 {
        (size_of_val(key) + key.1.len() + size_of_val(recording) + count_memory_bytes(recording))
            as u64
    }
}

pub struct UnsentRecordings(Cache<RecordingKey, Recording, RecordingWeighter>);

impl Default for UnsentRecordings {
    fn default() -> Self {
        Self(Cache::with_weighter(ESTIMATED_ENTRY_COUNT, CAPACITY_BYTES, RecordingWeighter))
    }
}

impl UnsentRecordings {
    pub fn insert_recording(&self, key: RecordingKey, recording: Recording) {
        self.0.insert(key, recording);
    }

    pub fn find_recording(&self, key: &RecordingKey) -> Option<Recording> {
        self.0.get(key)
    }
}
