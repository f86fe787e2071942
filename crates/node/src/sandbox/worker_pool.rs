//! A fixed number of worker slots, shared fairly between volumes and then between devices.
//!
//! Invariant: at most `slot_count` processes are leased or idle, and one volume leases at most half.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use lazypage_core::{Result, VolumeId, page::compute_checksum};
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::timeout};

use super::worker::Worker;
use crate::{
    admission::create_overload_error,
    memory::{MemoryBudget, Reservation},
};

/// The memory of a worker under the default limits: SQLite's heap, and the buffers of changed pages
/// and temporary files.
pub const WORKER_MEMORY_BYTES: usize = 192 << 20;
/// The part of a worker's memory that is not SQLite's heap.
pub const WORKER_BUFFER_BYTES: usize = 64 << 20;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const QUEUE_TIMEOUT: Duration = Duration::from_secs(20);
/// The limits on the waiting scripts of a node, of a volume, and of a device on that volume.
const MAX_WAITER_COUNTS: [usize; 3] = [2048, 512, 128];

type Owner = (VolumeId, String);

#[derive(Default)]
struct State {
    /// Least recently used first.
    idle_workers: Vec<(Worker, Instant)>,
    slot_owners: Vec<Owner>,
    /// In the order of their arrival, except that a volume that gets a slot moves to the end.
    waiters: Vec<(Owner, oneshot::Sender<Slot>)>,
}

/// The workers of a node.
pub struct WorkerPool {
    slot_count: usize,
    state: Mutex<State>,
}

/// The right to one process. Dropping it admits the next waiter.
struct Slot {
    pool: Arc<WorkerPool>,
    owner: Owner,
}

/// A worker for one request. Dropping it kills the process, unless that is reusable.
pub struct WorkerLease {
    worker: Option<Worker>,
    /// Whether the worker waits for a job, and holds nothing of the last one.
    pub is_reusable: bool,
    allowance: Allowance,
}

/// What accounts for the memory of a worker.
enum Allowance {
    Slot(Slot),
    Reserved(Reservation),
}

/// Returns how many of `owners` have the volume of `owner`, and how many equal it.
fn count_owners<'a>(owners: impl Iterator<Item = &'a Owner>, owner: &Owner) -> (usize, usize) {
    (owners.filter(|other| other.0 == owner.0))
        .fold((0, 0), |counts, other| (counts.0 + 1, counts.1 + usize::from(other == owner)))
}

impl WorkerPool {
    pub fn new(slot_count: usize) -> Arc<Self> {
        Arc::new(Self { slot_count, state: Mutex::default() })
    }

    /// Waits for a worker, or fails with `Overloaded`.
    pub async fn lease_worker(self: &Arc<Self>, owner: Owner) -> Result<WorkerLease> {
        let slot = self.acquire_slot(owner).await?;
        let idle = self.state.lock().idle_workers.pop();
        let idle = idle.and_then(|(mut worker, _)| worker.is_running().then_some(worker));
        let worker = Some(idle.map_or_else(Worker::start, Ok)?);
        Ok(WorkerLease { worker, is_reusable: true, allowance: Allowance::Slot(slot) })
    }

    async fn acquire_slot(self: &Arc<Self>, owner: Owner) -> Result<Slot> {
        let (sender, receiver) = oneshot::channel();
        {
            let waiters = &mut self.state.lock().waiters;
            waiters.retain(|(_, waiter)| !waiter.is_closed());
            let counts = count_owners(waiters.iter().map(|(owner, _)| owner), &owner);
            let counts = [waiters.len(), counts.0, counts.1];
            if counts.iter().zip(MAX_WAITER_COUNTS).all(|(count, limit)| *count < limit) {
                waiters.push((owner, sender));
            } else {
                drop(sender);
            }
        }
        self.admit_waiter(None);
        let slot = timeout(QUEUE_TIMEOUT, receiver).await.ok().and_then(Result::ok);
        slot.ok_or_else(|| create_overload_error("too many long scripts wait for a worker".into()))
    }

    /// Frees a slot of `released`, if given. Then passes a free slot to the waiter whose volume, and
    /// then whose device, has had the fewest.
    fn admit_waiter(self: &Arc<Self>, released: Option<&Owner>) {
        let mut guard = self.state.lock();
        let State { slot_owners, waiters, .. } = &mut *guard;
        if let Some(released) = released {
            let index = slot_owners.iter().position(|owner| owner == released);
            slot_owners.swap_remove(index.expect("the slot is counted"));
        }
        waiters.retain(|(_, waiter)| !waiter.is_closed());
        let next = (waiters.iter().enumerate())
            .filter(|(_, (owner, _))| {
                slot_owners.len() < self.slot_count
                    && count_owners(slot_owners.iter(), owner).0 < self.slot_count.div_ceil(2)
            })
            .min_by_key(|(_, (owner, _))| count_owners(slot_owners.iter().chain(released), owner));
        let Some((index, _)) = next else { return };
        let (owner, waiter) = waiters.remove(index);
        waiters.sort_by_key(|(other, _)| other.0 == owner.0);
        slot_owners.push(owner.clone());
        drop(guard);
        let _ = waiter.send(Slot { pool: self.clone(), owner });
    }

    /// Ends the workers that have been idle for long.
    pub fn run_maintenance(&self) {
        self.state.lock().idle_workers.retain(|(_, time)| time.elapsed() < IDLE_TIMEOUT);
    }

    /// Returns the numbers of leased workers and of waiting scripts.
    pub fn count_scripts(&self) -> (usize, usize) {
        let state = self.state.lock();
        (state.slot_owners.len(), state.waiters.len())
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.pool.admit_waiter(Some(&self.owner));
    }
}

impl WorkerLease {
    /// Starts a worker outside the pool, which ends with the lease. It takes a third of `budget`,
    /// or fails with `Overloaded`.
    pub fn start_dedicated(budget: &Arc<MemoryBudget>, volume_id: VolumeId) -> Result<Self> {
        let reservation = budget.create_reservation(compute_checksum(&volume_id.0));
        reservation.add_bytes(WORKER_MEMORY_BYTES.max(budget.get_capacity_bytes() / 3))?;
        let allowance = Allowance::Reserved(reservation);
        Ok(Self { worker: Some(Worker::start()?), is_reusable: false, allowance })
    }

    /// Returns the memory that SQLite may allocate in this worker.
    pub fn get_max_heap_bytes(&self) -> usize {
        let worker_bytes = match &self.allowance {
            Allowance::Slot(_) => WORKER_MEMORY_BYTES,
            Allowance::Reserved(reservation) => reservation.get_bytes(),
        };
        worker_bytes.saturating_sub(WORKER_BUFFER_BYTES)
    }

    /// Returns the worker, after replacing its process if that has ended.
    pub fn get_worker(&mut self) -> Result<&mut Worker> {
        let worker = self.worker.take().and_then(|mut it| it.is_running().then_some(it));
        Ok(self.worker.insert(worker.map_or_else(Worker::start, Ok)?))
    }
}

impl Drop for WorkerLease {
    fn drop(&mut self) {
        if let Some(worker) = self.worker.take()
            && let Allowance::Slot(slot) = &self.allowance
            && self.is_reusable
        {
            slot.pool.state.lock().idle_workers.push((worker, Instant::now()));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};
    use lazypage_core::ErrorKind;

    use super::*;

    fn create_owner(volume: u8, device: &str) -> Owner {
        (VolumeId([volume; 16]), device.into())
    }

    #[tokio::test(start_paused = true)]
    async fn flood_of_one_device_leaves_slots_to_other_volumes_and_devices() {
        let pool = WorkerPool::new(2);
        let acquire = |volume, device| pool.acquire_slot(create_owner(volume, device)).boxed();
        let held = acquire(1, "flood").await.unwrap();
        let mut flood = Vec::from_iter((0..MAX_WAITER_COUNTS[2]).map(|_| acquire(1, "flood")));
        for waiter in &mut flood {
            assert!(poll!(waiter).is_pending());
        }
        let refusal = acquire(1, "flood").now_or_never().unwrap().err().unwrap();
        assert_eq!(refusal.kind, ErrorKind::Overloaded);

        let _other_volume = acquire(2, "flood").now_or_never().unwrap().unwrap();
        let mut other_device = acquire(1, "other");
        assert!(poll!(&mut other_device).is_pending());
        drop(held);
        let held = other_device.now_or_never().unwrap().unwrap();
        drop((flood, held));
        assert_eq!(pool.count_scripts(), (1, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn new_volume_waits_for_one_script_of_each_flooded_volume() {
        let pool = WorkerPool::new(1);
        let acquire = |volume| pool.acquire_slot(create_owner(volume, "device")).boxed();
        let mut held = acquire(9).await.unwrap();
        let mut waiters = Vec::from_iter((0..30).map(|index| index % 3).chain([3]).map(acquire));
        for waiter in &mut waiters {
            assert!(poll!(waiter).is_pending());
        }
        for expected_volume in 0..4 {
            drop(held);
            let (slot, _, remaining) = futures::future::select_all(waiters).await;
            (held, waiters) = (slot.unwrap(), remaining);
            assert_eq!(held.owner, create_owner(expected_volume, "device"));
        }
    }

    #[tokio::test]
    async fn dedicated_workers_are_charged_to_the_budget() {
        let budget = MemoryBudget::new(900 << 20);
        let start = |volume| WorkerLease::start_dedicated(&budget, VolumeId([volume; 16]));
        let leases = [start(1).unwrap(), start(2).unwrap()];
        assert_eq!(leases[0].get_max_heap_bytes(), (300 - 64) << 20);
        assert_eq!(start(3).err().unwrap().kind, ErrorKind::Overloaded);
        drop(leases);
        assert_eq!(budget.get_used_bytes(), 0);
    }
}
