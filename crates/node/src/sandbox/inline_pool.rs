//! The inline workers of a node, and their memory budget.
//!
//! A thread blocks while it uses a worker, or waits for one. `inline_slots` chooses the worker.

use std::{
    mem::take,
    sync::Arc,
    time::{Duration, Instant},
};

use lazypage_core::{Result, VolumeId};
use lazypage_layers::PageArena;
use parking_lot::{Condvar, Mutex};

use super::{
    inline_process::FATAL_HEAP_BYTES,
    inline_slots::{Candidate, Choice, Slot, Slots},
    inline_worker::{ConnectionId, InlineWorker},
};

/// The least memory of one worker, and so of a pool.
pub const MIN_INLINE_WORKER_BYTES: usize = 96 << 20;
/// The memory of a worker apart from its heap and the shared pages.
const PROCESS_BYTES: usize = 8 << 20;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

impl Candidate for InlineWorker {
    fn has_connection(&self, id: &ConnectionId) -> bool {
        self.has_connection(id)
    }

    fn has_many_catalogs(&self) -> bool {
        self.has_many_catalogs
    }

    fn is_reserved(&self, now: Instant) -> bool {
        self.reservation_end.is_some_and(|time| now < time)
    }
}

pub struct InlinePool {
    /// The node's pages, which each worker maps.
    arena: Arc<PageArena>,
    /// The heap that each worker may keep between two jobs.
    pub(super) max_retained_bytes: usize,
    slots: Mutex<Slots<InlineWorker>>,
    /// One for each slot.
    slot_released: Vec<Condvar>,
    any_slot_released: Condvar,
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
        // A woken thread may take another slot, so one is not enough.
        self.pool.slot_released[self.index].notify_all();
        self.pool.any_slot_released.notify_all();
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
            slot_released: (0..slot_count).map(|_| Condvar::new()).collect(),
            any_slot_released: Condvar::new(),
        }
    }

    /// Takes or starts a worker for a job on the volume. It blocks while all are in use, which the
    /// limits of an inline run bound, and a few milliseconds for the volume's home.
    pub(super) fn acquire_worker(
        &self,
        volume_id: VolumeId,
        connection: Option<&ConnectionId>,
    ) -> Result<(SlotLease<'_>, InlineWorker)> {
        let mut slots = self.slots.lock();
        let (mut now, mut wait_time) = (Instant::now(), Duration::ZERO);
        let index = loop {
            match slots.choose_slot(volume_id, connection, take(&mut wait_time), now) {
                Choice::Slot(index) => break index,
                Choice::WaitForSlot { index, timeout } => {
                    self.slot_released[index].wait_for(&mut slots, timeout);
                    wait_time = now.elapsed();
                }
                Choice::WaitForAnySlot => self.any_slot_released.wait(&mut slots),
            }
            now = Instant::now();
        };
        let worker = slots.lease_slot(index);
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
            slots.slots[0] = Slot::Leased(false);
            drop(slots);
            // The next script reports a failure.
            let idle_worker = InlineWorker::start(self.arena.get_descriptor()).ok();
            drop(SlotLease { pool: self, index: 0, idle_worker });
        }
    }
}
