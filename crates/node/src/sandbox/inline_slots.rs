//! Chooses the inline worker for a job. No I/O or clock.
//!
//! A worker that lacks a volume's catalog and statements takes several jobs' time to load them. So a
//! volume has a *home* worker, and its jobs wait for that. Only a volume that waits often also gets the
//! workers after its home. While a worker has few catalogs, a job does not wait for it.
//! See `journal/decisions/worker-homes.md`.

use std::time::{Duration, Instant};

use lazypage_core::VolumeId;
use quick_cache::unsync::Cache;

use super::inline_worker::ConnectionId;

/// The waiting time after which a volume gets a further worker. A load takes about as long.
const MAX_WAIT_TIME: Duration = Duration::from_millis(4);
/// A volume's waiting time decays by [`MAX_WAIT_TIME`] in this period.
const DECAY_PERIOD: Duration = Duration::from_secs(1);
/// A volume loses one further worker in each such period.
const SHRINK_PERIOD: Duration = Duration::from_secs(10);
/// The number of volumes whose home is known.
const MAX_HOME_COUNT: usize = 1 << 15;

pub enum Slot<W> {
    Empty,
    /// With the time of its last use.
    Idle(W, Instant),
    /// With [`Candidate::has_many_catalogs`] of its worker.
    Leased(bool),
}

/// What the choice of a worker depends on.
pub trait Candidate {
    fn has_connection(&self, id: &ConnectionId) -> bool;
    /// Returns whether its volumes share few schemas and statements.
    fn has_many_catalogs(&self) -> bool;
    /// Returns whether it is only for a job that continues one of its connections.
    fn is_reserved(&self, now: Instant) -> bool;
}

#[derive(Debug, PartialEq)]
pub enum Choice {
    /// The index of an idle or empty slot.
    Slot(usize),
    /// The job chooses again after the release of the slot at `index`, or after `timeout`.
    WaitForSlot { index: usize, timeout: Duration },
    /// All slots are leased.
    WaitForAnySlot,
}

#[derive(Clone, Copy)]
struct Home {
    index: usize,
    /// The volume also uses this many slots after `index`.
    further_count: usize,
    /// When `further_count` has last changed.
    resize_time: Instant,
    wait_time: Duration,
    update_time: Instant,
}

impl Home {
    /// Applies the decay until `now`, and adds `wait_time`. Returns whether that has reached the limit.
    fn add_wait_time(&mut self, wait_time: Duration, slot_count: usize, now: Instant) -> bool {
        let decay = (now - self.update_time).div_duration_f64(DECAY_PERIOD).min(1.0);
        self.wait_time = self.wait_time.saturating_sub(MAX_WAIT_TIME.mul_f64(decay)) + wait_time;
        self.update_time = now;
        let period_count = (now - self.resize_time).div_duration_f64(SHRINK_PERIOD) as usize;
        let has_reached_limit = self.wait_time >= MAX_WAIT_TIME;
        if has_reached_limit {
            self.further_count = (self.further_count + 1).min(slot_count - 1);
            (self.wait_time, self.resize_time) = (Duration::ZERO, now);
        } else if period_count > 0 {
            self.further_count = self.further_count.saturating_sub(period_count);
            self.resize_time = now;
        }
        has_reached_limit
    }
}

pub struct Slots<W> {
    pub slots: Vec<Slot<W>>,
    homes: Cache<VolumeId, Home>,
}

impl<W: Candidate> Slots<W> {
    pub fn new(slot_count: usize) -> Self {
        let slots = (0..slot_count).map(|_| Slot::Empty).collect();
        Self { slots, homes: Cache::new(MAX_HOME_COUNT) }
    }

    /// `wait_time` is the duration of the job's last [`Choice::WaitForSlot`]. All of those take at
    /// most [`MAX_WAIT_TIME`] and its decay, unless other jobs of the volume wait too.
    pub fn choose_slot(
        &mut self,
        volume_id: VolumeId,
        connection: Option<&ConnectionId>,
        wait_time: Duration,
        now: Instant,
    ) -> Choice {
        let (slots, slot_count) = (&self.slots, self.slots.len());
        let list_idle = || {
            slots.iter().enumerate().filter_map(|(index, slot)| match slot {
                Slot::Idle(worker, time) => Some((index, worker, *time)),
                _ => None,
            })
        };
        let find_empty = || slots.iter().position(|slot| matches!(slot, Slot::Empty));
        let find_oldest = || list_idle().min_by_key(|idle| idle.2).map(|idle| idle.0);
        let choose = |index: Option<usize>| index.map_or(Choice::WaitForAnySlot, Choice::Slot);
        let continued =
            connection.and_then(|id| list_idle().find(|idle| idle.1.has_connection(id)));
        if let Some((index, ..)) = continued {
            return Choice::Slot(index);
        }
        let home = self.homes.get_mut(&volume_id);
        let Some(mut home) = home.filter(|home| !matches!(slots[home.index], Slot::Empty)) else {
            // Filling one worker after another keeps few processes in the processors' caches.
            let small = list_idle().find(|idle| !idle.1.has_many_catalogs());
            let index = small.map(|idle| idle.0).or_else(find_empty).or_else(find_oldest);
            if let Some(index) = index {
                let (further_count, wait_time) = Default::default();
                let home =
                    Home { index, further_count, resize_time: now, wait_time, update_time: now };
                self.homes.insert(volume_id, home);
            }
            return choose(index);
        };
        let has_waited_enough = home.add_wait_time(wait_time, slot_count, now);
        let mut unreserved = (home.index..home.index + slot_count)
            .map(|index| (index % slot_count, &slots[index % slot_count]))
            .filter(|(_, slot)| !matches!(slot, Slot::Idle(it, _) if it.is_reserved(now)));
        let has_many_catalogs = match &slots[home.index] {
            Slot::Idle(worker, _) => worker.has_many_catalogs(),
            slot => matches!(slot, Slot::Leased(true)),
        };
        if !has_many_catalogs {
            let idle = unreserved.find(|(_, slot)| matches!(slot, Slot::Idle(..)));
            return choose(idle.map(|idle| idle.0).or_else(find_empty).or_else(find_oldest));
        }
        let first_index = unreserved.clone().next().map(|first| first.0);
        let available = unreserved.enumerate().find(|(_, it)| !matches!(it.1, Slot::Leased(_)));
        match available.zip(first_index) {
            Some(((position, _), index)) if position > home.further_count && !has_waited_enough => {
                Choice::WaitForSlot { index, timeout: MAX_WAIT_TIME - home.wait_time }
            }
            Some(((_, (index, _)), _)) => Choice::Slot(index),
            None => choose(find_oldest()),
        }
    }

    /// Marks the slot at `index` as leased, and returns its worker.
    pub fn lease_slot(&mut self, index: usize) -> Option<W> {
        let slot = &mut self.slots[index];
        let Slot::Idle(worker, _) = std::mem::replace(slot, Slot::Leased(false)) else {
            return None;
        };
        *slot = Slot::Leased(worker.has_many_catalogs());
        Some(worker)
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::HashSet, sync::Arc};

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    const VOLUME_ID: VolumeId = VolumeId([1; 16]);

    #[derive(Clone, Copy, Default)]
    struct TestWorker {
        connection_id: u64,
        has_many_catalogs: bool,
        is_reserved: bool,
    }

    impl Candidate for TestWorker {
        fn has_connection(&self, id: &ConnectionId) -> bool {
            self.connection_id == **id
        }

        fn has_many_catalogs(&self) -> bool {
            self.has_many_catalogs
        }

        fn is_reserved(&self, _: Instant) -> bool {
            self.is_reserved
        }
    }

    fn create_idle_slot(connection_id: u64, has_many_catalogs: bool) -> Slot<TestWorker> {
        let worker = TestWorker { connection_id, has_many_catalogs, is_reserved: false };
        Slot::Idle(worker, Instant::now())
    }

    fn choose_at_once(slots: &mut Slots<TestWorker>, volume_id: VolumeId) -> Choice {
        slots.choose_slot(volume_id, None, Duration::ZERO, Instant::now())
    }

    #[test]
    fn reserved_worker_gets_another_job_only_if_no_other_is_available() {
        for has_many_catalogs in [false, true] {
            let (mut slots, now) = (Slots::new(2), Instant::now());
            assert_eq!(choose_at_once(&mut slots, VOLUME_ID), Choice::Slot(0));
            let worker = TestWorker { connection_id: 7, has_many_catalogs, is_reserved: true };
            slots.slots[0] = Slot::Idle(worker, now);
            let continued = slots.choose_slot(VOLUME_ID, Some(&Arc::new(7)), Duration::ZERO, now);
            assert_eq!(continued, Choice::Slot(0));
            for (slot, expected) in
                [(Slot::Empty, 1), (create_idle_slot(8, false), 1), (Slot::Leased(true), 0)]
            {
                slots.slots[1] = slot;
                assert_eq!(choose_at_once(&mut slots, VOLUME_ID), Choice::Slot(expected));
            }
        }
    }

    #[test]
    fn volume_returns_to_its_home_and_a_worker_with_few_catalogs_is_filled_first() {
        let (mut slots, [first, second]) = (Slots::new(2), [VOLUME_ID, VolumeId([2; 16])]);
        slots.slots[0] = create_idle_slot(7, false);
        assert_eq!(choose_at_once(&mut slots, first), Choice::Slot(0));
        slots.slots[0] = create_idle_slot(7, true);
        assert_eq!(choose_at_once(&mut slots, second), Choice::Slot(1));
        slots.slots[1] = Slot::Leased(false);
        assert_eq!(choose_at_once(&mut slots, second), Choice::Slot(0));
        slots.slots[1] = create_idle_slot(8, false);
        let choices = [first, second].map(|id| choose_at_once(&mut slots, id));
        assert_eq!(choices, [0, 1].map(Choice::Slot));
        slots.slots = vec![Slot::Leased(true), Slot::Leased(false)];
        for volume_id in [first, second, VolumeId([3; 16])] {
            assert_eq!(choose_at_once(&mut slots, volume_id), Choice::WaitForAnySlot);
        }
    }

    #[test]
    fn job_waits_for_its_home_until_the_timeout_and_the_volume_keeps_a_further_worker_for_a_while()
    {
        let (mut slots, start_time) = (Slots::new(3), Instant::now());
        assert_eq!(slots.choose_slot(VOLUME_ID, None, Duration::ZERO, start_time), Choice::Slot(0));
        slots.slots = vec![Slot::Leased(true), Slot::Leased(true), create_idle_slot(9, true)];
        let waiting = Choice::WaitForSlot { index: 0, timeout: MAX_WAIT_TIME };
        assert_eq!(slots.choose_slot(VOLUME_ID, None, Duration::ZERO, start_time), waiting);
        let now = start_time + MAX_WAIT_TIME;
        assert_eq!(slots.choose_slot(VOLUME_ID, None, MAX_WAIT_TIME, now), Choice::Slot(2));
        assert_eq!(slots.choose_slot(VOLUME_ID, None, Duration::ZERO, now), waiting);
        slots.slots[1] = create_idle_slot(8, true);
        assert_eq!(slots.choose_slot(VOLUME_ID, None, Duration::ZERO, now), Choice::Slot(1));
        assert_eq!(
            slots.choose_slot(VOLUME_ID, None, Duration::ZERO, now + SHRINK_PERIOD),
            waiting
        );
    }

    /// Four threads run jobs of 300 µs back to back. One volume has half of them.
    #[test]
    fn only_a_busy_volume_is_loaded_in_several_workers() {
        const VOLUME_COUNT: u128 = 3000;
        const STEP: Duration = Duration::from_micros(100);
        let (mut slots, mut random) = (Slots::new(10), StdRng::seed_from_u64(0));
        slots.slots.fill_with(|| create_idle_slot(0, true));
        let (mut now, mut loads, mut busy_wait_count) = (Instant::now(), HashSet::new(), 0);
        // Each has its volume, and the slot and remaining steps of its job unless that waits.
        let mut threads = [(0, None::<(usize, TestWorker, u32)>); 4];
        for _ in 0..50_000 {
            now += STEP;
            for (number, job) in &mut threads {
                let mut wait_time = STEP;
                if let Some((index, worker, step_count)) = job {
                    *step_count -= 1;
                    if *step_count > 0 {
                        continue;
                    }
                    slots.slots[*index] = Slot::Idle(*worker, now);
                    *number = random.random_range(1..VOLUME_COUNT) * random.random_range(0..2);
                    (*job, wait_time) = (None, Duration::ZERO);
                }
                match slots.choose_slot(VolumeId(number.to_le_bytes()), None, wait_time, now) {
                    Choice::Slot(index) => {
                        loads.insert((*number, index));
                        *job = Some((index, slots.lease_slot(index).unwrap(), 3));
                    }
                    _ => busy_wait_count += u32::from(*number == 0),
                }
            }
        }
        assert!(loads.len() < VOLUME_COUNT as usize * 11 / 10, "{} loads", loads.len());
        assert!(STEP * busy_wait_count < 10 * MAX_WAIT_TIME, "{busy_wait_count} waits");
    }
}
