//! The order in which waiting requests start. No I/O or clock.
//!
//! Requests start in the order of their arrival, except that a write passes the reads that arrived
//! up to [`READ_HANDICAP`] before it. A volume has at most as many requests in this shared queue as
//! all others together. Its further ones wait in a queue of its own, where they delay no other
//! volume and do not count as the node's queueing delay. Its reads and writes leave that queue in turn,
//! since a device that waits for a page or a sync has already begun its write.
//!
//! Invariants: a volume's requests of one kind start in the order of their arrival, and a volume
//! that has excess requests also has one in the shared queue.

use std::{
    collections::{HashMap, VecDeque},
    time::Duration,
};

use tokio::time::Instant;

/// A longer one gathers the requests of many wakes into bursts, which then recur every round trip.
const READ_HANDICAP: Duration = Duration::from_millis(50);
/// A volume may always have this many requests in the shared queue.
const MIN_SHARE: usize = 16;
/// A volume's further requests are refused. The memory budget bounds the sum of all volumes.
const MAX_EXCESS_COUNT: usize = 4096;

/// The hash of a volume's name.
pub type VolumeKey = u64;

/// What a request is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    Write,
    Read,
}

/// A waiting request. Dropping its `waiter` refuses it.
pub struct Entry<T> {
    pub volume: VolumeKey,
    pub kind: RequestKind,
    pub arrival_time: Instant,
    pub waiter: T,
}

struct VolumeQueue<T> {
    /// The index in `excess` of the kind that has moved to the shared queue last.
    previous_index: usize,
    shared_count: usize,
    /// By kind.
    excess: [VecDeque<Entry<T>>; 2],
}

impl<T> VolumeQueue<T> {
    fn count_excess(&self) -> usize {
        self.excess.iter().map(VecDeque::len).sum()
    }
}

pub struct RequestQueue<T> {
    /// By kind, each with the time from which it has been here.
    shared: [VecDeque<(Instant, Entry<T>)>; 2],
    volumes: HashMap<VolumeKey, VolumeQueue<T>>,
}

impl<T> Default for RequestQueue<T> {
    fn default() -> Self {
        Self { shared: Default::default(), volumes: HashMap::new() }
    }
}

impl<T> RequestQueue<T> {
    /// Returns the number of requests in the shared queue. It is 0 only if no request waits.
    pub fn count_shared(&self) -> usize {
        self.shared.iter().map(VecDeque::len).sum()
    }

    /// Returns the number of all waiting requests.
    pub fn count_waiting(&self) -> usize {
        self.count_shared() + self.volumes.values().map(VolumeQueue::count_excess).sum::<usize>()
    }

    /// Adds `entry`, or drops it if its volume's queue is full. The newest request is the one to
    /// refuse, because a device's later writes cannot proceed without its earlier ones.
    pub fn push_entry(&mut self, entry: Entry<T>) {
        let (volume, now) = (entry.volume, entry.arrival_time);
        let create_queue =
            || VolumeQueue { previous_index: 0, shared_count: 0, excess: Default::default() };
        let queue = self.volumes.entry(volume).or_insert_with(create_queue);
        if queue.count_excess() < MAX_EXCESS_COUNT {
            queue.excess[entry.kind as usize].push_back(entry);
        }
        self.fill_share(volume, now);
    }

    /// Removes the request that is to start next.
    pub fn pop_entry(&mut self, now: Instant) -> Option<Entry<T>> {
        let [write_time, read_time] = self.shared.each_ref().map(|queue| Some(queue.front()?.0));
        let is_write = write_time.is_some_and(|write_time| {
            read_time.is_none_or(|read_time| write_time <= read_time + READ_HANDICAP)
        });
        let kind = if is_write { RequestKind::Write } else { RequestKind::Read };
        let (_, entry) = self.shared[kind as usize].pop_front()?;
        self.volumes.get_mut(&entry.volume).expect("the entry is counted").shared_count -= 1;
        self.fill_share(entry.volume, now);
        Some(entry)
    }

    /// Moves excess requests of `volume` to the shared queue, up to its share.
    fn fill_share(&mut self, volume: VolumeKey, now: Instant) {
        let total_count = self.count_shared();
        let queue = self.volumes.get_mut(&volume).expect("the caller has found the volume");
        let share = MIN_SHARE.max(total_count - queue.shared_count);
        while queue.shared_count < share
            && let Some(entry) = [1 - queue.previous_index, queue.previous_index]
                .into_iter()
                .find_map(|index| queue.excess[index].pop_front())
        {
            queue.previous_index = entry.kind as usize;
            queue.shared_count += 1;
            self.shared[entry.kind as usize].push_back((now, entry));
        }
        if queue.shared_count == 0 {
            self.volumes.remove(&volume);
        }
    }
}
