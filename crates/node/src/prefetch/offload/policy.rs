//! Decides which prefetches a leader offloads, and to which follower. No I/O or clock.
//!
//! Only the few busiest volumes of a loaded node are offloaded, so no other volume gains a hop or
//! enters a follower's cache. Each follower has a *share* of such a volume's devices, which grows
//! while its load is below the leader's. A *probe* is a copy of a prefetch whose reply no device waits for.
//!
//! Invariant: a follower has a share only while its calls succeed. After a failure, only probes restore it.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use lazypage_consensus::NodeId;
use lazypage_core::VolumeId;
use tokio::time::Instant;

/// A leader offloads only the part of its load above this, since a hop costs CPU time and latency.
const MIN_LOAD: f64 = 0.6;
/// How far a follower's load stays below the leader's.
const LOAD_MARGIN: f64 = 0.1;
/// The change of a share in one period, for each unit of the difference in load.
const SHARE_GAIN: f64 = 0.5;
/// The prefetches per second from which a volume is offloaded. It stays so down to half of that.
const MIN_PREFETCH_RATE: f64 = 50.0;
const MAX_VOLUME_COUNT: usize = 4;
/// A follower gets no further call while it has answered none of its calls for this long. It covers
/// two rounds of a busy log, after which the follower has applied the leader's head.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(150);
/// The limit on the running calls of one volume on one follower.
const MAX_CALL_COUNT: u32 = 64;
/// A share is halved after a period in which more than this fraction of its calls failed.
const MAX_FAILURE_RATIO: f64 = 0.02;
/// A share ends after this many consecutive failures.
const MAX_CONSECUTIVE_FAILURE_COUNT: u32 = 3;

/// The target of one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Target {
    pub node_id: NodeId,
    pub is_probe: bool,
}

/// How a call has ended.
#[derive(Clone, Copy, Debug)]
pub enum CallResult {
    Served { follower_load: f64 },
    Failed,
    Cancelled,
}

/// What a follower has done for one volume in the current period.
#[derive(Default)]
struct PeriodCounters {
    started_count: u32,
    served_count: u32,
    failed_count: u32,
    /// As of the last reply.
    follower_load: Option<f64>,
}

#[derive(Default)]
struct Follower {
    share: f64,
    running_count: u32,
    /// The time of the last reply, or of the call that ended an idle interval.
    progress_time: Option<Instant>,
    consecutive_failure_count: u32,
    period: PeriodCounters,
}

impl Follower {
    fn accepts_call(&self, now: Instant) -> bool {
        let is_responsive = self.progress_time.is_some_and(|time| now < time + SILENCE_TIMEOUT);
        self.running_count == 0 || (is_responsive && self.running_count < MAX_CALL_COUNT)
    }

    fn start_call(&mut self, now: Instant) {
        if self.running_count == 0 {
            self.progress_time = Some(now);
        }
        self.running_count += 1;
        self.period.started_count += 1;
    }

    fn finish_period(&mut self, leader_load: f64) {
        let PeriodCounters { served_count, failed_count, follower_load, .. } =
            std::mem::take(&mut self.period);
        let is_reliable = f64::from(failed_count) <= MAX_FAILURE_RATIO * f64::from(served_count);
        self.share = match follower_load.filter(|_| is_reliable) {
            Some(load) => {
                self.share + SHARE_GAIN * (leader_load - (load + LOAD_MARGIN).max(MIN_LOAD))
            }
            None => self.share / 2.0,
        }
        .max(0.0);
    }
}

type Followers = BTreeMap<NodeId, Follower>;

/// The shares of a node's busy volumes.
#[derive(Default)]
pub struct OffloadPolicy {
    /// The node's load in the last period, from 0 to 1.
    load: f64,
    /// The prefetches of the current period. They are counted only while some may be offloaded.
    prefetch_counts: BTreeMap<VolumeId, u32>,
    busy_volumes: BTreeMap<VolumeId, Followers>,
}

impl OffloadPolicy {
    /// Returns the node's load in the last period.
    pub fn get_load(&self) -> f64 {
        self.load
    }

    /// Counts a prefetch, and returns whether its volume is offloaded.
    pub fn record_prefetch(&mut self, volume_id: VolumeId) -> bool {
        let is_busy = self.busy_volumes.contains_key(&volume_id);
        if is_busy || self.load > MIN_LOAD {
            *self.prefetch_counts.entry(volume_id).or_default() += 1;
        }
        is_busy
    }

    /// Chooses among `follower_ids` for a device whose hash is `device_fraction`, from 0 to 1. So a device
    /// stays with the follower that has cached its prelude. Each target needs a [`Self::finish_call`].
    pub fn start_call(
        &mut self,
        volume_id: VolumeId,
        follower_ids: &[NodeId],
        mut device_fraction: f64,
        now: Instant,
    ) -> Option<Target> {
        let followers = self.busy_volumes.get_mut(&volume_id)?;
        followers.retain(|id, follower| follower_ids.contains(id) || follower.running_count > 0);
        let mut probed_id = None;
        for &node_id in follower_ids {
            let follower = followers.entry(node_id).or_default();
            if (0.0..follower.share).contains(&device_fraction) && follower.accepts_call(now) {
                follower.start_call(now);
                return Some(Target { node_id, is_probe: false });
            }
            device_fraction -= follower.share;
            if follower.period.started_count + follower.running_count == 0 {
                probed_id = Some(node_id);
            }
        }
        let node_id = probed_id?;
        followers.get_mut(&node_id)?.start_call(now);
        Some(Target { node_id, is_probe: true })
    }

    /// Ends a call of [`Self::start_call`].
    pub fn finish_call(
        &mut self,
        volume_id: VolumeId,
        node_id: NodeId,
        result: CallResult,
        now: Instant,
    ) {
        let followers = self.busy_volumes.get_mut(&volume_id);
        let Some(follower) = followers.and_then(|followers| followers.get_mut(&node_id)) else {
            return;
        };
        follower.running_count = follower.running_count.saturating_sub(1);
        match result {
            CallResult::Served { follower_load } => {
                follower.progress_time = Some(now);
                follower.consecutive_failure_count = 0;
                follower.period.served_count += 1;
                follower.period.follower_load = Some(follower_load);
            }
            CallResult::Failed => {
                follower.period.failed_count += 1;
                follower.consecutive_failure_count += 1;
                if follower.consecutive_failure_count >= MAX_CONSECUTIVE_FAILURE_COUNT {
                    follower.share = 0.0;
                }
            }
            CallResult::Cancelled => {}
        }
    }

    /// Adjusts the shares after a period of `duration`, in which the node had `load`.
    pub fn finish_period(&mut self, load: f64, duration: Duration) {
        self.load = load;
        let min_count = MIN_PREFETCH_RATE * duration.as_secs_f64();
        let mut counts = Vec::from_iter(std::mem::take(&mut self.prefetch_counts));
        let mut previous_volumes = std::mem::take(&mut self.busy_volumes);
        for (volume_id, count) in &mut counts {
            // This is the hysteresis.
            *count *= if previous_volumes.contains_key(volume_id) { 2 } else { 1 };
        }
        counts.retain(|(_, count)| f64::from(*count) >= min_count);
        counts.sort_by_key(|(_, count)| Reverse(*count));
        for (volume_id, _) in counts.into_iter().take(MAX_VOLUME_COUNT) {
            let mut followers = previous_volumes.remove(&volume_id).unwrap_or_default();
            followers.values_mut().for_each(|follower| follower.finish_period(load));
            let total_share: f64 = followers.values().map(|follower| follower.share).sum();
            followers.values_mut().for_each(|follower| follower.share /= total_share.max(1.0));
            if load > MIN_LOAD || total_share > 0.0 {
                self.busy_volumes.insert(volume_id, followers);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    const VOLUME_ID: VolumeId = VolumeId([1; 16]);
    const PERIOD: Duration = Duration::from_secs(1);
    const FOLLOWER_IDS: [NodeId; 2] = [1, 2];
    const PREFETCH_COUNT: u32 = 500;

    /// A leader at index 0, and two followers.
    struct Cluster {
        policy: OffloadPolicy,
        now: Instant,
        /// The hash of the last device. Its steps spread the devices of any interval evenly.
        device_fraction: f64,
        /// Each node's load apart from the volume's prefetches.
        base_loads: [f64; 3],
        /// The load of all prefetches of a period.
        prefetch_load: f64,
        loads: [f64; 3],
        paused_id: Option<NodeId>,
        /// The deadlines of the calls to that follower.
        deadlines: Vec<(Instant, NodeId)>,
        /// The requests that have waited for such a call.
        delayed_count: u32,
    }

    impl Cluster {
        fn new(base_loads: [f64; 3], prefetch_load: f64) -> Self {
            Self {
                policy: OffloadPolicy::default(),
                now: Instant::now(),
                device_fraction: 0.0,
                base_loads,
                prefetch_load,
                loads: base_loads,
                paused_id: None,
                deadlines: Vec::new(),
                delayed_count: 0,
            }
        }

        /// Returns the index of the node that answers one prefetch.
        fn run_prefetch(&mut self) -> usize {
            let Self { policy, now, .. } = self;
            for (_, node_id) in self.deadlines.extract_if(.., |(deadline, _)| *deadline <= *now) {
                policy.finish_call(VOLUME_ID, node_id, CallResult::Failed, *now);
            }
            policy.record_prefetch(VOLUME_ID);
            self.device_fraction = (self.device_fraction + 0.618) % 1.0;
            let target = policy.start_call(VOLUME_ID, &FOLLOWER_IDS, self.device_fraction, *now);
            let Some(Target { node_id, is_probe }) = target else { return 0 };
            if Some(node_id) == self.paused_id {
                self.deadlines.push((*now + super::super::CALL_TIMEOUT, node_id));
                self.delayed_count += u32::from(!is_probe);
                return 0;
            }
            let result = CallResult::Served { follower_load: self.loads[node_id as usize] };
            policy.finish_call(VOLUME_ID, node_id, result, *now);
            if is_probe { 0 } else { node_id as usize }
        }

        /// Returns how many prefetches each node has answered in the last period.
        fn run_periods(&mut self, period_count: usize) -> [u32; 3] {
            let mut counts = [0; 3];
            for _ in 0..period_count {
                counts = [0; 3];
                for _ in 0..PREFETCH_COUNT {
                    self.now += PERIOD / PREFETCH_COUNT;
                    counts[self.run_prefetch()] += 1;
                }
                self.loads = std::array::from_fn(|index| {
                    let share = f64::from(counts[index]) / f64::from(PREFETCH_COUNT);
                    (self.base_loads[index] + self.prefetch_load * share).min(1.0)
                });
                self.policy.finish_period(self.loads[0], PERIOD);
            }
            counts
        }
    }

    #[test]
    fn prefetches_move_exactly_while_a_follower_is_idler_than_a_loaded_leader() {
        const TOLERANCE: f64 = 0.02;
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let base_loads = std::array::from_fn(|_| random.random_range(0.0..0.9));
            let mut cluster = Cluster::new(base_loads, random.random_range(0.2..0.7));
            let counts = cluster.run_periods(120);
            let loads = cluster.loads;
            for index in [1, 2] {
                let excess = loads[0] - (loads[index] + LOAD_MARGIN).max(MIN_LOAD);
                let description = format!("seed {seed}: {counts:?} at {loads:?}");
                assert!(excess < TOLERANCE || counts[0] < PREFETCH_COUNT / 20, "{description}");
                assert!(excess > -TOLERANCE || counts[index] == 0, "{description}");
            }
            cluster.prefetch_load = 0.0;
            cluster.base_loads[0] = 0.3;
            assert_eq!(cluster.run_periods(10), [PREFETCH_COUNT, 0, 0], "seed {seed}");
            assert!(cluster.policy.busy_volumes.is_empty(), "seed {seed}");
        }
    }

    #[test]
    fn paused_follower_delays_only_its_first_calls_and_gets_a_share_when_it_resumes() {
        let mut cluster = Cluster::new([0.7, 0.1, 0.1], 0.6);
        let share_count = cluster.run_periods(20)[1];
        assert!(share_count > 200);
        cluster.paused_id = Some(1);
        assert!(cluster.run_periods(60)[2] > 200);
        let expected_count = f64::from(share_count) * SILENCE_TIMEOUT.as_secs_f64();
        assert!(f64::from(cluster.delayed_count) < 1.5 * expected_count);
        cluster.paused_id = None;
        assert!(cluster.run_periods(20)[1] > 100);
    }

    #[test]
    fn only_the_busiest_volumes_are_offloaded() {
        let mut policy = OffloadPolicy::default();
        let create_id = |index: u128| VolumeId(index.to_le_bytes());
        for (busy_count, expected) in [(0, 0..0), (2, 0..2), (9, 5..9)] {
            policy.finish_period(1.0, PERIOD);
            for index in 0..2000 {
                for _ in 0..if index < busy_count { 50 + index } else { 20 } {
                    policy.record_prefetch(create_id(index));
                }
            }
            policy.finish_period(1.0, PERIOD);
            let indexes = (0..2000).filter(|index| policy.record_prefetch(create_id(*index)));
            assert_eq!(Vec::from_iter(indexes), Vec::from_iter(expected));
        }
    }
}
