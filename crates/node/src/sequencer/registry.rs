//! Creates sequencers on demand and drops idle ones, so an idle volume costs nothing here.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use lazypage_core::{Result, VolumeId, bail};
use lazypage_sequencer::{Head, PendingKeys};
use lazypage_shard::{Shard, VolumeHead};
use parking_lot::Mutex;

use super::{Machine, Sequencer};
use crate::{
    clock::Clock,
    sandbox::{InlinePool, InlineRunner},
};

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// From this rate on, a volume keeps its SQLite connection. So the node's rate bounds their number.
const HOT_WRITES_PER_S: u64 = 50;

/// Long scripts postpone leader balancing by this much, at most once in each interval.
const BALANCING_DELAY: Duration = Duration::from_secs(10);
const BALANCING_DELAY_INTERVAL: Duration = Duration::from_secs(60);

struct Entry {
    sequencer: Arc<Sequencer>,
    used_at: Instant,
    /// The outcome count at the last maintenance, and its growth since the one before.
    sampled_count: u64,
    writes_per_s: u64,
}

/// The sequencers of a node.
pub struct Sequencers {
    inline_pool: Arc<InlinePool>,
    clock: Clock,
    entries: Mutex<HashMap<VolumeId, Entry>>,
    /// When one of their scripts last postponed leader balancing.
    postponed_at: Mutex<Option<Instant>>,
}

impl Sequencers {
    pub fn new(inline_pool: Arc<InlinePool>, clock: Clock) -> Self {
        Self { inline_pool, clock, entries: Mutex::default(), postponed_at: Mutex::default() }
    }

    /// Returns the volume's sequencer for the current term, starting one if necessary.
    pub fn get_sequencer(&self, shard: &Shard, volume_id: VolumeId) -> Result<Arc<Sequencer>> {
        let mut entries = self.entries.lock();
        let status = shard.get_status();
        if !status.is_serving {
            bail!(Unavailable, "this node no longer leads the shard of volume {volume_id}");
        }
        let used_at = Instant::now();
        if let Some(entry) = entries.get_mut(&volume_id)
            && entry.sequencer.term == status.term
            && entry.sequencer.get_applied_count().is_some()
        {
            entry.used_at = used_at;
            return Ok(entry.sequencer.clone());
        }
        let (VolumeHead { snapshot, outcome_count, .. }, catalog, rowid_history) =
            shard.get_key_catalog(volume_id)?;
        let keys = PendingKeys::new(catalog, rowid_history);
        let machine = Machine::new(Head { snapshot, outcome_count }, keys);
        let runner = InlineRunner::new(self.inline_pool.clone(), shard.open_head(volume_id)?);
        let sequencer = Sequencer::start(shard, status.term, self.clock.clone(), machine, runner);
        let entry = Entry {
            sequencer: sequencer.clone(),
            used_at,
            sampled_count: outcome_count,
            writes_per_s: 0,
        };
        entries.insert(volume_id, entry).inspect(|replaced| replaced.sequencer.check_term());
        Ok(sequencer)
    }

    /// Keeps the leadership of `shard` for a long script, which a transfer would make run again.
    pub fn postpone_balancing(&self, shard: &Shard) {
        let mut postponed_at = self.postponed_at.lock();
        if postponed_at.is_none_or(|time| time.elapsed() >= BALANCING_DELAY_INTERVAL) {
            *postponed_at = Some(Instant::now());
            shard.postpone_balancing(BALANCING_DELAY);
        }
    }

    /// Samples write rates, and drops the sequencers that are unused and have nothing pending. Call
    /// it once a second.
    pub fn run_maintenance(&self) {
        let now = Instant::now();
        self.entries.lock().retain(
            |_, Entry { sequencer, used_at, sampled_count, writes_per_s }| {
                sequencer.check_term();
                let count = sequencer.get_head().outcome_count;
                let rate = count - std::mem::replace(sampled_count, count);
                let previous_rate = std::mem::replace(writes_per_s, rate);
                if previous_rate.max(*writes_per_s) >= HOT_WRITES_PER_S {
                    sequencer.set_hot(*writes_per_s >= HOT_WRITES_PER_S);
                }
                now < *used_at + IDLE_TIMEOUT
                    || Arc::strong_count(sequencer) > 1
                    || !sequencer.update_machine(Machine::is_quiescent)
            },
        );
    }

    /// Returns the volumes that were written in the last second, busiest first.
    pub fn list_write_rates(&self) -> Vec<(VolumeId, u64)> {
        let mut rates: Vec<_> = (self.entries.lock().iter())
            .map(|(volume_id, entry)| (*volume_id, entry.writes_per_s))
            .filter(|(_, rate)| *rate > 0)
            .collect();
        rates.sort_unstable_by_key(|(_, rate)| std::cmp::Reverse(*rate));
        rates
    }

    /// Returns the number of sequencers.
    pub fn count_sequencers(&self) -> usize {
        self.entries.lock().len()
    }
}
