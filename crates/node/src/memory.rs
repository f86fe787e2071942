//! The memory of a node's requests: their decoded form, and the pages that they hold.
//!
//! A request that does not fit gets `Overloaded`. It never waits, since it may hold memory already.
//! Large requests leave an eighth of the budget to small ones. The requests of one volume take half,
//! beyond a sixteenth for its small writes and one for its other small requests.
//! Writes can wait for a migration, which needs fetches, so a volume's other requests always have an eighth.
//!
//! Invariant: `used_bytes` is the sum of all reservations, and at most `capacity_bytes`.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use lazypage_core::Result;
use parking_lot::Mutex;

use crate::admission::create_overload_error;

/// A reservation above this size is large.
const SMALL_BYTES: usize = 256 << 10;
/// Volumes share these counters by their hash, so that a small request takes no lock.
const SMALL_COUNTER_COUNT: usize = 1024;
const MAX_UNCHARGED_FRAME_BYTES: usize = 16 << 10;
const MAX_UNCHARGED_RESULT_BYTES: usize = 1 << 10;

/// The hash of a volume's name.
type VolumeKey = u64;

/// Decides how much of the budget the large requests of one volume may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RequestClass {
    /// A write that waits while another device has reserved the volume.
    Write,
    /// An administrator's request with a reservation ticket. One may exceed the volume's half.
    Migration,
    /// An idle watcher. It has its own limit, and takes nothing from its volume's half.
    Watcher,
    Other,
}

type ShareKey = (VolumeKey, RequestClass);

/// The memory that requests may use.
pub struct MemoryBudget {
    capacity_bytes: usize,
    used_bytes: AtomicUsize,
    /// The large reservations of each volume and class that has any.
    large_bytes: Mutex<HashMap<ShareKey, usize>>,
    /// The small reservations of the classes `Write` and `Other`.
    small_bytes: Box<[[AtomicUsize; 2]]>,
    /// The part of `used_bytes` that waiting watchers hold.
    watcher_bytes: AtomicUsize,
}

/// The memory of one request, which is returned to the budget when this is dropped.
pub struct Reservation {
    budget: Arc<MemoryBudget>,
    share: ShareKey,
    byte_count: Mutex<usize>,
    watcher_bytes: usize,
}

fn try_add_bytes(counter: &AtomicUsize, byte_count: usize, limit: usize) -> bool {
    let add = |used: usize| used.checked_add(byte_count).filter(|used| *used <= limit);
    counter.fetch_update(Relaxed, Relaxed, add).is_ok()
}

fn get_large_bytes(byte_count: usize) -> usize {
    if byte_count > SMALL_BYTES { byte_count } else { 0 }
}

fn get_small_bytes(byte_count: usize) -> usize {
    byte_count - get_large_bytes(byte_count)
}

/// Returns the large reservations that count for the half of `volume`.
fn sum_large_bytes(large_bytes: &HashMap<ShareKey, usize>, volume: VolumeKey) -> usize {
    let classes = [RequestClass::Write, RequestClass::Migration, RequestClass::Other];
    classes.into_iter().filter_map(|class| large_bytes.get(&(volume, class))).sum()
}

impl MemoryBudget {
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        let (used_bytes, large_bytes, watcher_bytes) = Default::default();
        let small_bytes = (0..SMALL_COUNTER_COUNT).map(|_| Default::default()).collect();
        Arc::new(Self { capacity_bytes, used_bytes, large_bytes, small_bytes, watcher_bytes })
    }

    /// Returns an empty reservation for a request to `volume`.
    pub fn create_reservation(self: &Arc<Self>, volume: VolumeKey) -> Reservation {
        self.create_class_reservation(volume, RequestClass::Other)
    }

    /// Returns an empty reservation for a request of `class` to `volume`.
    pub fn create_class_reservation(
        self: &Arc<Self>,
        volume: VolumeKey,
        class: RequestClass,
    ) -> Reservation {
        Reservation {
            budget: self.clone(),
            share: (volume, class),
            byte_count: Mutex::new(0),
            watcher_bytes: 0,
        }
    }

    /// Reserves the memory of a watcher, if all watchers then hold at most `max_total_bytes`.
    pub fn try_reserve_watcher(
        self: &Arc<Self>,
        volume: VolumeKey,
        byte_count: usize,
        max_total_bytes: usize,
    ) -> Option<Reservation> {
        let mut reservation = self.create_class_reservation(volume, RequestClass::Watcher);
        reservation.watcher_bytes = try_add_bytes(&self.watcher_bytes, byte_count, max_total_bytes)
            .then_some(byte_count)?;
        reservation.add_bytes(byte_count).ok().map(|()| reservation)
    }

    /// Returns the size of the budget.
    pub fn get_capacity_bytes(&self) -> usize {
        self.capacity_bytes
    }

    /// Returns the sum of all reservations.
    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    fn get_small_counter(&self, (volume, class): ShareKey) -> Option<&AtomicUsize> {
        let [writes, others] = &self.small_bytes[volume as usize % SMALL_COUNTER_COUNT];
        match class {
            RequestClass::Write => Some(writes),
            RequestClass::Other => Some(others),
            RequestClass::Migration | RequestClass::Watcher => None,
        }
    }

    /// Returns the small reservations of `share`, with `added_bytes`, beyond their sixteenth.
    fn compute_small_excess(&self, share: ShareKey, added_bytes: usize) -> usize {
        self.get_small_counter(share).map_or(0, |counter| {
            (counter.load(Relaxed) + added_bytes).saturating_sub(self.capacity_bytes / 16)
        })
    }

    fn sum_small_excess(&self, volume: VolumeKey) -> usize {
        let classes = [RequestClass::Write, RequestClass::Other];
        classes.into_iter().map(|class| self.compute_small_excess((volume, class), 0)).sum()
    }

    fn record_small_bytes(&self, share: ShareKey, old_bytes: usize, new_bytes: usize) {
        let change = get_small_bytes(new_bytes).wrapping_sub(get_small_bytes(old_bytes));
        if let Some(counter) = self.get_small_counter(share).filter(|_| change != 0) {
            counter.fetch_add(change, Relaxed);
        }
    }

    fn try_resize(&self, share: ShareKey, old_bytes: usize, new_bytes: usize) -> bool {
        let (capacity_bytes, added_bytes) = (self.capacity_bytes, new_bytes - old_bytes);
        let (volume, class) = share;
        let fits_in_half =
            |byte_count| byte_count + self.sum_small_excess(volume) <= capacity_bytes / 2;
        if new_bytes <= SMALL_BYTES {
            return (self.compute_small_excess(share, added_bytes) == 0
                || fits_in_half(sum_large_bytes(&self.large_bytes.lock(), volume) + added_bytes))
                && try_add_bytes(&self.used_bytes, added_bytes, capacity_bytes);
        }
        let mut large_bytes = self.large_bytes.lock();
        let added_large_bytes = new_bytes - get_large_bytes(old_bytes);
        let class_bytes = large_bytes.get(&share).unwrap_or(&0) + added_large_bytes;
        let volume_bytes = sum_large_bytes(&large_bytes, volume) + added_large_bytes;
        let is_exempt = match class {
            RequestClass::Write => false,
            RequestClass::Migration => class_bytes == new_bytes,
            RequestClass::Watcher => true,
            RequestClass::Other => class_bytes <= capacity_bytes / 8,
        };
        let fits = (is_exempt || volume_bytes == new_bytes || fits_in_half(volume_bytes))
            && try_add_bytes(&self.used_bytes, added_bytes, capacity_bytes / 8 * 7);
        if fits {
            large_bytes.insert(share, class_bytes);
        }
        fits
    }
}

impl Reservation {
    /// Adds `byte_count`, or fails with `Overloaded`.
    pub fn add_bytes(&self, byte_count: usize) -> Result<()> {
        self.grow(byte_count).map(drop)
    }

    /// Like [`Self::add_bytes`], for results that accumulate, and so are never exempt from the budget.
    pub fn add_result_bytes(&self, byte_count: usize) -> Result<()> {
        // Small results are covered by the charge for their request.
        if byte_count > MAX_UNCHARGED_RESULT_BYTES && self.grow(byte_count)? < byte_count {
            return Err(create_overload_error("the request's results exceed its memory".into()));
        }
        Ok(())
    }

    /// Returns `frames`, which stay charged until the transport drops them, also after the request.
    pub fn charge_frames(self: &Arc<Self>, frames: Bytes) -> Result<Bytes> {
        if frames.len() <= MAX_UNCHARGED_FRAME_BYTES {
            return Ok(frames);
        }
        let byte_count = self.grow(frames.len())?;
        Ok(Bytes::from_owner(ChargedFrames { frames, reservation: self.clone(), byte_count }))
    }

    /// Returns the reserved bytes.
    pub fn get_bytes(&self) -> usize {
        *self.byte_count.lock()
    }

    /// Returns an empty part of this reservation, for memory that one step of the request holds.
    pub fn create_portion(&self) -> Portion<'_> {
        Portion { reservation: self, byte_count: 0 }
    }

    /// Returns the added bytes. A request counts as at most three quarters of the budget, so that
    /// any request within the stated limits can run on an idle node.
    fn grow(&self, byte_count: usize) -> Result<usize> {
        let mut held_bytes = self.byte_count.lock();
        let added_bytes = byte_count.min(self.budget.capacity_bytes / 4 * 3 - *held_bytes);
        if !self.budget.try_resize(self.share, *held_bytes, *held_bytes + added_bytes) {
            metrics::counter!("lazypage_memory_refusals_total").increment(1);
            let reason = format!("request_memory_bytes has no room for {byte_count} more bytes");
            return Err(create_overload_error(reason));
        }
        self.budget.record_small_bytes(self.share, *held_bytes, *held_bytes + added_bytes);
        *held_bytes += added_bytes;
        Ok(added_bytes)
    }

    fn shrink(&self, byte_count: usize) {
        let mut held_bytes = self.byte_count.lock();
        let removed_bytes =
            get_large_bytes(*held_bytes) - get_large_bytes(*held_bytes - byte_count);
        self.budget.record_small_bytes(self.share, *held_bytes, *held_bytes - byte_count);
        *held_bytes -= byte_count;
        self.budget.used_bytes.fetch_sub(byte_count, Relaxed);
        if removed_bytes > 0 {
            let mut large_bytes = self.budget.large_bytes.lock();
            let total_bytes = large_bytes.remove(&self.share).expect("the reservation is counted");
            let remaining_bytes = Some(total_bytes - removed_bytes).filter(|count| *count > 0);
            large_bytes.extend(remaining_bytes.map(|count| (self.share, count)));
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let byte_count = *self.byte_count.get_mut();
        self.shrink(byte_count);
        if self.watcher_bytes > 0 {
            self.budget.watcher_bytes.fetch_sub(self.watcher_bytes, Relaxed);
        }
    }
}

struct ChargedFrames {
    frames: Bytes,
    reservation: Arc<Reservation>,
    byte_count: usize,
}

impl AsRef<[u8]> for ChargedFrames {
    fn as_ref(&self) -> &[u8] {
        &self.frames
    }
}

impl Drop for ChargedFrames {
    fn drop(&mut self) {
        self.reservation.shrink(self.byte_count);
    }
}

/// Part of a [`Reservation`], which is returned to the budget when this is dropped.
pub struct Portion<'a> {
    reservation: &'a Reservation,
    byte_count: usize,
}

impl Portion<'_> {
    /// Adds `byte_count`, or fails with `Overloaded`.
    pub fn add_bytes(&mut self, byte_count: usize) -> Result<()> {
        self.byte_count += self.reservation.grow(byte_count)?;
        Ok(())
    }
}

impl Drop for Portion<'_> {
    fn drop(&mut self) {
        self.reservation.shrink(self.byte_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn fill_budget(budget: &Arc<MemoryBudget>, volume: u64, byte_count: usize) -> Vec<Reservation> {
        std::iter::repeat_with(|| budget.create_reservation(volume))
            .take_while(|reservation| reservation.add_bytes(byte_count).is_ok())
            .collect()
    }

    #[test]
    fn large_requests_leave_room_for_other_volumes_and_for_small_requests() {
        let budget = MemoryBudget::new(64 * MIB);
        let held = [(1, MIB), (2, MIB), (3, MIB), (1, MIB / 4), (2, MIB / 4)]
            .map(|(volume, byte_count)| fill_budget(&budget, volume, byte_count));
        assert_eq!(held.each_ref().map(Vec::len), [32, 24, 0, 16, 16]);
        drop(held);
        assert_eq!((budget.get_used_bytes(), budget.large_bytes.lock().len()), (0, 0));
    }

    #[test]
    fn small_requests_of_one_volume_leave_room_for_other_volumes() {
        let budget = MemoryBudget::new(64 * MIB);
        for byte_count in [1 << 10, 64 << 10, SMALL_BYTES] {
            let held = fill_budget(&budget, 1, byte_count);
            assert_eq!(held.len() * byte_count, 36 * MIB);
            assert_eq!(fill_budget(&budget, 2, MIB).len(), 20);
            let growing = budget.create_reservation(2);
            [1, MIB].into_iter().for_each(|it| growing.create_portion().add_bytes(it).unwrap());
            [1, MIB].into_iter().for_each(|it| growing.add_bytes(it).unwrap());
        }
        assert!(budget.small_bytes.iter().flatten().all(|counter| counter.load(Relaxed) == 0));
    }

    #[test]
    fn waiting_writes_leave_room_for_the_fetches_and_the_commit_of_a_migration() {
        let budget = MemoryBudget::new(64 * MIB);
        let reserve_bytes = |class, byte_count| {
            let reservation = budget.create_class_reservation(1, class);
            reservation.add_bytes(byte_count).ok().map(|()| reservation)
        };
        let requests = [
            (RequestClass::Write, MIB),
            (RequestClass::Other, MIB),
            (RequestClass::Migration, 6 * MIB),
        ];
        let held = requests
            .map(|(class, size)| Vec::from_iter(std::iter::from_fn(|| reserve_bytes(class, size))));
        assert_eq!(held.each_ref().map(Vec::len), [32, 8, 1]);
        drop(held);
        assert_eq!((budget.get_used_bytes(), budget.large_bytes.lock().len()), (0, 0));
    }

    #[test]
    fn large_watchers_leave_room_for_the_requests_of_their_volume() {
        for class in [RequestClass::Write, RequestClass::Other] {
            let budget = MemoryBudget::new(64 * MIB);
            let reserve_watcher = || budget.try_reserve_watcher(1, MIB, 32 * MIB);
            let watchers = Vec::from_iter(std::iter::from_fn(reserve_watcher));
            let requests = Vec::from_iter(
                std::iter::repeat_with(|| budget.create_class_reservation(1, class))
                    .take_while(|reservation| reservation.add_bytes(MIB).is_ok()),
            );
            assert_eq!((watchers.len(), requests.len()), (32, 24), "{class:?}");
            drop((watchers, requests));
            assert_eq!((budget.get_used_bytes(), budget.large_bytes.lock().len()), (0, 0));
        }
    }

    #[test]
    fn portion_returns_its_bytes_before_its_request_ends() {
        let budget = MemoryBudget::new(64 * MIB);
        let reservation = budget.create_reservation(1);
        reservation.add_bytes(7).unwrap();
        reservation.create_portion().add_bytes(MIB).unwrap();
        assert_eq!((budget.get_used_bytes(), budget.large_bytes.lock().len()), (7, 0));
    }

    #[test]
    fn request_above_the_budget_runs_alone() {
        let budget = MemoryBudget::new(64 * MIB);
        let reservation = budget.create_reservation(1);
        [1, 100 * MIB, usize::MAX].into_iter().for_each(|it| reservation.add_bytes(it).unwrap());
        assert!(fill_budget(&budget, 1, MIB).is_empty());
        reservation.create_portion().add_bytes(MIB).unwrap();
        drop(reservation);
        assert_eq!((budget.get_used_bytes(), budget.large_bytes.lock().len()), (0, 0));
    }
}
