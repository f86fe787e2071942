//! Creates sequencers on demand and drops idle ones, so an idle volume costs nothing here.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use lazypage_core::{Result, VolumeId, bail};
use lazypage_shard::Shard;
use parking_lot::Mutex;

use super::Sequencer;

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A cached page is evicted after one to two such periods without a use.
const CACHE_PERIOD: Duration = Duration::from_secs(10);
/// Above this many sequencers, each of which has a page cache, all idle ones are dropped.
const MAX_RETAINED_SEQUENCERS: usize = 2048;

struct Entry {
    sequencer: Arc<Sequencer>,
    used_at: Instant,
    cache_rotated_at: Instant,
    /// The outcome count at the last maintenance, and its growth since the one before.
    sampled_count: u64,
    writes_per_s: u64,
}

/// The sequencers of a node.
#[derive(Default)]
pub struct Sequencers(Mutex<HashMap<VolumeId, Entry>>);

impl Sequencers {
    /// Returns the volume's sequencer for the current term, starting one if necessary.
    pub fn get_sequencer(&self, shard: &Shard, volume_id: VolumeId) -> Result<Arc<Sequencer>> {
        let mut entries = self.0.lock();
        let status = shard.get_status();
        if !status.is_serving {
            bail!(Unavailable, "this node no longer leads the shard of volume {volume_id}");
        }
        let used_at = Instant::now();
        if let Some(entry) = entries.get_mut(&volume_id)
            && entry.sequencer.term == status.term
            && entry.sequencer.pipeline.get_applied_count().is_ok()
        {
            entry.used_at = used_at;
            return Ok(entry.sequencer.clone());
        }
        let head = shard.get_head(volume_id)?;
        let sequencer = Arc::new(Sequencer::start(shard, status.term, head));
        let sampled_count = head.outcome_count;
        let entry = Entry {
            sequencer: sequencer.clone(),
            used_at,
            cache_rotated_at: used_at,
            sampled_count,
            writes_per_s: 0,
        };
        entries.insert(volume_id, entry);
        Ok(sequencer)
    }

    /// Samples write rates, ages the page caches, and drops the sequencers that are unused and have nothing pending.
    /// Call it once a second.
    pub fn run_maintenance(&self) {
        let now = Instant::now();
        let mut entries = self.0.lock();
        let is_full = entries.len() > MAX_RETAINED_SEQUENCERS;
        let dropped: Vec<_> = entries
            .extract_if(|_, Entry { sequencer, used_at, sampled_count, writes_per_s, .. }| {
                let count = sequencer.get_outcome_count();
                *writes_per_s = count - std::mem::replace(sampled_count, count);
                (is_full || now > *used_at + IDLE_TIMEOUT)
                    && Arc::strong_count(sequencer) == 1
                    && is_quiescent(sequencer, now)
            })
            .collect();
        let mut aged_overlays = Vec::new();
        for entry in entries.values_mut().filter(|it| now > it.cache_rotated_at + CACHE_PERIOD) {
            entry.cache_rotated_at = now;
            aged_overlays.push(entry.sequencer.overlay.clone());
        }
        // Freeing page caches takes time, so it happens outside the lock.
        drop(entries);
        drop(dropped);
        aged_overlays.iter().for_each(|overlay| overlay.lock().rotate_cache());
    }

    /// Returns the volumes that were written in the last second, busiest first.
    pub fn list_write_rates(&self) -> Vec<(VolumeId, u64)> {
        let mut rates: Vec<_> = (self.0.lock().iter())
            .map(|(volume_id, entry)| (*volume_id, entry.writes_per_s))
            .filter(|(_, rate)| *rate > 0)
            .collect();
        rates.sort_unstable_by_key(|(_, rate)| std::cmp::Reverse(*rate));
        rates
    }

    /// Returns the number of sequencers.
    pub fn count_sequencers(&self) -> usize {
        self.0.lock().len()
    }
}

fn is_quiescent(sequencer: &Sequencer, now: Instant) -> bool {
    let Ok(applied_count) = sequencer.pipeline.get_applied_count() else { return true };
    let mut state = sequencer.state.lock();
    state.engine.as_ref().is_some_and(|engine| engine.get_outcome_count() == applied_count)
        && !state.schedule.has_tickets(now)
}
