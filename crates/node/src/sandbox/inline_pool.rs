//! The inline workers of a node, their memory budget, and the choice of one for a job.
//!
//! A thread blocks while it uses a worker, or waits for one. A volume's jobs go to its *home* worker,
//! which has its parsed schema and compiled statements. Another worker must load those, and in a full
//! worker they displace another volume's. So a job waits briefly for a full home that is busy, and
//! otherwise the volume gets a new home. See `journal/decisions/worker-homes.md`.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use lazypage_core::{Result, VolumeId};
use lazypage_layers::PageArena;
use parking_lot::{Condvar, Mutex};
use quick_cache::unsync::Cache;

use super::{
    inline_process::FATAL_HEAP_BYTES,
    inline_worker::{ConnectionId, InlineWorker},
};

/// The least memory of one worker, and so of a pool.
pub const MIN_INLINE_WORKER_BYTES: usize = 96 << 20;
/// The memory of a worker apart from its heap and the shared pages.
const PROCESS_BYTES: usize = 8 << 20;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Most jobs end within this time, and loading a schema with its statements takes about as long.
const MAX_HOME_WAIT: Duration = Duration::from_millis(2);
/// The number of volumes whose home is known.
const MAX_HOME_COUNT: usize = 1 << 15;

enum Slot<W> {
    Empty,
    /// With the time of its last use.
    Idle(W, Instant),
    Leased,
    /// Its worker is full, and is running a job of this volume.
    LeasedFull(VolumeId),
}

/// What the choice of a worker depends on.
trait Candidate {
    fn has_connection(&self, id: &ConnectionId) -> bool;
    /// Returns whether a further volume would displace another one.
    fn is_full(&self) -> bool;
    /// Returns whether it is only for a job that continues one of its connections.
    fn is_reserved(&self) -> bool;
}

impl Candidate for InlineWorker {
    fn has_connection(&self, id: &ConnectionId) -> bool {
        self.has_connection(id)
    }

    fn is_full(&self) -> bool {
        self.is_full
    }

    fn is_reserved(&self) -> bool {
        self.reservation_end.is_some_and(|time| Instant::now() < time)
    }
}

struct Slots<W> {
    slots: Vec<Slot<W>>,
    /// The index of each volume's home slot.
    homes: Cache<VolumeId, usize>,
}

impl<W: Candidate> Slots<W> {
    fn new(slot_count: usize) -> Self {
        let slots = (0..slot_count).map(|_| Slot::Empty).collect();
        Self { slots, homes: Cache::new(MAX_HOME_COUNT) }
    }

    /// Returns the index of an idle or empty slot, or `None` if the job is to wait for a release.
    /// Without `may_wait_for_home`, that happens only if all slots are leased.
    fn choose_slot(
        &mut self,
        volume_id: VolumeId,
        connection: Option<&ConnectionId>,
        may_wait_for_home: bool,
    ) -> Option<usize> {
        let slots = &self.slots;
        let list_idle = || {
            slots.iter().enumerate().filter_map(|(index, slot)| match slot {
                Slot::Idle(worker, time) => Some((index, worker, *time)),
                _ => None,
            })
        };
        let find_empty = || slots.iter().position(|slot| matches!(slot, Slot::Empty));
        // Filling one worker after another keeps few processes in the processors' caches.
        let find_unfilled = || list_idle().find(|idle| !idle.1.is_full()).map(|idle| idle.0);
        let find_oldest = || list_idle().min_by_key(|idle| idle.2).map(|idle| idle.0);
        let continued =
            connection.and_then(|id| list_idle().find(|idle| idle.1.has_connection(id)));
        if let Some((index, ..)) = continued {
            return Some(index);
        }
        let needs_new_home = match self.homes.get(&volume_id).map(|index| (*index, &slots[*index]))
        {
            Some((index, Slot::Idle(worker, _))) if !worker.is_reserved() => return Some(index),
            Some((_, Slot::Idle(worker, _))) => worker.is_full(),
            Some((_, Slot::Leased)) => false,
            // A volume whose own jobs overlap is busy enough to stay in several workers.
            Some((_, Slot::LeasedFull(running_id))) if *running_id == volume_id => false,
            Some((_, Slot::LeasedFull(_))) if may_wait_for_home => return None,
            Some((_, Slot::LeasedFull(_) | Slot::Empty)) | None => true,
        };
        if !needs_new_home {
            let unreserved = list_idle().find(|idle| !idle.1.is_reserved());
            return unreserved.map(|idle| idle.0).or_else(find_empty).or_else(find_oldest);
        }
        let index = find_unfilled().or_else(find_empty).or_else(find_oldest)?;
        self.homes.insert(volume_id, index);
        Some(index)
    }

    /// Marks the slot at `index` as leased for a job of `volume_id`, and returns its worker.
    fn lease_slot(&mut self, index: usize, volume_id: VolumeId) -> Option<W> {
        let Slot::Idle(worker, _) = std::mem::replace(&mut self.slots[index], Slot::Leased) else {
            return None;
        };
        if worker.is_full() {
            self.slots[index] = Slot::LeasedFull(volume_id);
        }
        Some(worker)
    }
}

pub struct InlinePool {
    /// The node's pages, which each worker maps.
    arena: Arc<PageArena>,
    /// The heap that each worker may keep between two jobs.
    pub(super) max_retained_bytes: usize,
    slots: Mutex<Slots<InlineWorker>>,
    slot_released: Condvar,
}

/// The right to one slot. Dropping it without a worker leaves the slot empty.
pub(super) struct SlotLease<'a> {
    pool: &'a InlinePool,
    index: usize,
    idle_worker: Option<InlineWorker>,
}

impl SlotLease<'_> {
    /// Makes `worker`, whose job has ended, available to other threads.
    pub fn release_worker(mut self, worker: InlineWorker) {
        self.idle_worker = Some(worker);
    }
}

impl Drop for SlotLease<'_> {
    fn drop(&mut self) {
        let slot = self.idle_worker.take().map(|worker| Slot::Idle(worker, Instant::now()));
        self.pool.slots.lock().slots[self.index] = slot.unwrap_or(Slot::Empty);
        // Each waiting thread may need another slot.
        self.pool.slot_released.notify_all();
    }
}

impl InlinePool {
    /// Creates a pool whose workers take at most `budget_bytes` together.
    pub fn new(arena: Arc<PageArena>, budget_bytes: usize) -> Self {
        // The runtime has a thread for each core, and QUIC has one for every four.
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let thread_count = core_count + core_count.div_ceil(4);
        let slot_count = (budget_bytes / MIN_INLINE_WORKER_BYTES).clamp(1, thread_count);
        let heap_bytes =
            (budget_bytes / slot_count).saturating_sub(PROCESS_BYTES + FATAL_HEAP_BYTES);
        Self {
            arena,
            // The rest is for the allocator's fragmentation.
            max_retained_bytes: heap_bytes / 5 * 4,
            slots: Mutex::new(Slots::new(slot_count)),
            slot_released: Condvar::new(),
        }
    }

    /// Takes or starts a worker for a job on the volume. It blocks while all are in use, which the
    /// limits of an inline run bound, and at most [`MAX_HOME_WAIT`] for the volume's home.
    pub(super) fn acquire_worker(
        &self,
        volume_id: VolumeId,
        connection: Option<&ConnectionId>,
    ) -> Result<(SlotLease<'_>, InlineWorker)> {
        let mut slots = self.slots.lock();
        let (mut home_deadline, mut may_wait_for_home) = (None, true);
        let index = loop {
            match slots.choose_slot(volume_id, connection, may_wait_for_home) {
                Some(index) => break index,
                None if may_wait_for_home => {
                    let deadline =
                        *home_deadline.get_or_insert_with(|| Instant::now() + MAX_HOME_WAIT);
                    self.slot_released.wait_until(&mut slots, deadline);
                    may_wait_for_home = Instant::now() < deadline;
                }
                None => self.slot_released.wait(&mut slots),
            }
        };
        let worker = slots.lease_slot(index, volume_id);
        drop(slots);
        let lease = SlotLease { pool: self, index, idle_worker: None };
        let worker = worker.map_or_else(|| InlineWorker::start(self.arena.get_descriptor()), Ok)?;
        Ok((lease, worker))
    }

    /// Drops the workers that have died or been idle for long, and keeps the first one ready.
    pub fn run_maintenance(&self) {
        let mut slots = self.slots.lock();
        for (index, slot) in slots.slots.iter_mut().enumerate() {
            if let Slot::Idle(worker, time) = slot
                && (!worker.is_running() || (index > 0 && time.elapsed() > IDLE_TIMEOUT))
            {
                *slot = Slot::Empty;
            }
        }
        if matches!(slots.slots[0], Slot::Empty) {
            slots.slots[0] = Slot::Leased;
            drop(slots);
            // The next script reports a failure.
            let idle_worker = InlineWorker::start(self.arena.get_descriptor()).ok();
            drop(SlotLease { pool: self, index: 0, idle_worker });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct TestWorker {
        connection_id: u64,
        is_full: bool,
        is_reserved: bool,
    }

    impl Candidate for TestWorker {
        fn has_connection(&self, id: &ConnectionId) -> bool {
            self.connection_id == **id
        }

        fn is_full(&self) -> bool {
            self.is_full
        }

        fn is_reserved(&self) -> bool {
            self.is_reserved
        }
    }

    fn create_idle_slot(connection_id: u64, is_full: bool) -> Slot<TestWorker> {
        Slot::Idle(TestWorker { connection_id, is_full, is_reserved: false }, Instant::now())
    }

    #[test]
    fn reserved_worker_gets_another_job_only_if_no_other_is_available() {
        let (mut slots, volume_id) = (Slots::new(2), VolumeId([1; 16]));
        assert_eq!(slots.choose_slot(volume_id, None, true), Some(0));
        let worker = TestWorker { connection_id: 7, is_full: false, is_reserved: true };
        slots.slots[0] = Slot::Idle(worker, Instant::now());
        assert_eq!(slots.choose_slot(volume_id, Some(&Arc::new(7)), true), Some(0));
        for (slot, expected) in
            [(Slot::Empty, 1), (create_idle_slot(8, false), 1), (Slot::Leased, 0)]
        {
            slots.slots[1] = slot;
            assert_eq!(slots.choose_slot(volume_id, None, true), Some(expected));
        }
    }

    #[test]
    fn volume_returns_to_its_home_and_a_full_worker_gets_no_further_volume() {
        let (mut slots, [first, second]) = (Slots::new(2), [VolumeId([1; 16]), VolumeId([2; 16])]);
        slots.slots[0] = create_idle_slot(7, false);
        assert_eq!(slots.choose_slot(first, None, true), Some(0));
        slots.slots[0] = create_idle_slot(7, true);
        assert_eq!(slots.choose_slot(second, None, true), Some(1));
        slots.slots[1] = Slot::Leased;
        assert_eq!(slots.choose_slot(second, None, true), Some(0));
        slots.slots[1] = create_idle_slot(8, false);
        assert_eq!([first, second].map(|id| slots.choose_slot(id, None, true)), [Some(0), Some(1)]);
        assert_eq!(slots.choose_slot(first, Some(&Arc::new(8)), true), Some(1));
        slots.slots = vec![Slot::Leased, Slot::Leased];
        assert_eq!(
            [first, VolumeId([3; 16])].map(|id| slots.choose_slot(id, None, true)),
            [None; 2]
        );
    }

    #[test]
    fn job_waits_for_a_full_home_of_another_volume_and_moves_it_after_the_timeout() {
        let (mut slots, [first, second]) = (Slots::new(2), [VolumeId([1; 16]), VolumeId([2; 16])]);
        slots.slots = vec![create_idle_slot(7, false), create_idle_slot(8, true)];
        assert_eq!([first, second].map(|id| slots.choose_slot(id, None, true)), [Some(0); 2]);
        slots.lease_slot(0, first);
        assert_eq!(slots.choose_slot(second, None, true), Some(1), "the home is not full");

        slots.slots[0] = create_idle_slot(7, true);
        slots.lease_slot(0, first);
        assert_eq!(slots.choose_slot(second, None, true), None);
        assert_eq!(slots.choose_slot(second, Some(&Arc::new(8)), true), Some(1));
        assert_eq!(slots.choose_slot(first, None, true), Some(1), "its own job is running");
        assert_eq!(slots.choose_slot(second, None, false), Some(1));
        slots.slots[0] = create_idle_slot(7, true);
        assert_eq!([first, second].map(|id| slots.choose_slot(id, None, true)), [Some(0), Some(1)]);
    }

    #[test]
    fn volume_leaves_a_reserved_home_only_if_that_is_full() {
        for (is_full, expected_home) in [(false, 0), (true, 1)] {
            let (mut slots, volume_id) = (Slots::new(2), VolumeId([1; 16]));
            assert_eq!(slots.choose_slot(volume_id, None, true), Some(0));
            let worker = TestWorker { connection_id: 7, is_full, is_reserved: true };
            slots.slots = vec![Slot::Idle(worker, Instant::now()), create_idle_slot(8, false)];
            assert_eq!(slots.choose_slot(volume_id, None, true), Some(1));
            slots.slots[0] = create_idle_slot(7, is_full);
            assert_eq!(slots.choose_slot(volume_id, None, true), Some(expected_home));
        }
    }
}
