//! An in-memory disk that loses unsynced writes, and fails or is corrupted on request.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{Disk, DiskSpace, SyncRecord};

/// The durable content of a [`MemoryDisk`], by segment number.
pub type DiskImage = BTreeMap<u64, Vec<u8>>;

struct State {
    segments: DiskImage,
    /// The append in progress.
    unsynced: Option<(u64, Vec<u8>)>,
    sync_record: Option<SyncRecord>,
    /// Counts crashes. A handle from before the last one no longer works.
    generation: u64,
    max_sync_delay: Duration,
    is_failing: bool,
    capacity_bytes: Option<u64>,
    rng: StdRng,
}

impl State {
    fn get_space(&self) -> Option<DiskSpace> {
        let total_bytes = self.capacity_bytes?;
        let used_bytes = self.segments.values().map(|data| data.len() as u64).sum();
        Some(DiskSpace { available_bytes: total_bytes.saturating_sub(used_bytes), total_bytes })
    }
}

/// A disk in memory. Clones share it.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<State>>);

impl MemoryDisk {
    /// Creates an empty disk whose delays and torn writes are drawn from `seed`.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            segments: DiskImage::new(),
            unsynced: None,
            sync_record: None,
            generation: 0,
            max_sync_delay: Duration::ZERO,
            is_failing: false,
            capacity_bytes: None,
            rng: StdRng::seed_from_u64(seed),
        })))
    }

    /// Returns a handle that works until the next crash.
    pub fn open_handle(&self) -> Arc<dyn Disk> {
        Arc::new(Handle { disk: self.clone(), generation: self.0.lock().generation })
    }

    /// Like [`Self::kill_process`], and also loses the sync record.
    pub fn cut_power(&self) {
        self.kill_process();
        self.set_sync_record(None);
    }

    /// Returns the sync record, which is in the machine's memory.
    pub fn get_sync_record(&self) -> Option<SyncRecord> {
        self.0.lock().sync_record
    }

    /// Replaces the sync record, as the restore of a snapshot of the machine's memory does.
    pub fn set_sync_record(&self, record: Option<SyncRecord>) {
        self.0.lock().sync_record = record;
    }

    /// Keeps a random prefix of the unsynced write, and invalidates all handles.
    pub fn kill_process(&self) {
        let state = &mut *self.0.lock();
        state.generation += 1;
        if let Some((segment, data)) = state.unsynced.take() {
            let length = state.rng.random_range(0..=data.len() * 3 / 2).min(data.len());
            state.segments.entry(segment).or_default().extend(&data[..length]);
        }
    }

    /// Makes each sync take a random time of up to `delay`.
    pub fn set_max_sync_delay(&self, delay: Duration) {
        self.0.lock().max_sync_delay = delay;
    }

    /// Makes appends fail, as on a full disk.
    pub fn set_failing(&self, is_failing: bool) {
        self.0.lock().is_failing = is_failing;
    }

    /// Makes an append fail if the segments would then exceed `capacity_bytes`.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// Copies the durable content.
    pub fn get_image(&self) -> DiskImage {
        self.0.lock().segments.clone()
    }

    /// Replaces the content: with an empty image to wipe the disk, or an earlier one to roll it back.
    pub fn set_image(&self, image: DiskImage) {
        self.kill_process();
        self.0.lock().segments = image;
    }
}

struct Handle {
    disk: MemoryDisk,
    generation: u64,
}

impl Handle {
    fn with_state<T>(&self, access: impl FnOnce(&mut State) -> Option<T>) -> io::Result<T> {
        let mut state = self.disk.0.lock();
        if state.generation != self.generation {
            return Err(io::Error::other("the disk lost power"));
        }
        access(&mut state).ok_or(io::ErrorKind::NotFound.into())
    }
}

#[async_trait]
impl Disk for Handle {
    async fn list_segments(&self) -> io::Result<Vec<u64>> {
        self.with_state(|state| Some(state.segments.keys().copied().collect()))
    }

    async fn read_segment(&self, segment: u64) -> io::Result<Vec<u8>> {
        self.with_state(|state| state.segments.get(&segment).cloned())
    }

    async fn append_and_sync(&self, segment: u64, data: Vec<u8>) -> io::Result<()> {
        let (delay, is_failing) = self.with_state(|state| {
            let is_full =
                state.get_space().is_some_and(|it| it.available_bytes < data.len() as u64);
            state.unsynced = Some((segment, data));
            Some((
                state.rng.random_range(Duration::ZERO..=state.max_sync_delay),
                state.is_failing || is_full,
            ))
        })?;
        if is_failing {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        self.with_state(|state| {
            let (segment, data) = state.unsynced.take()?;
            state.segments.entry(segment).or_default().extend(data);
            Some(())
        })
    }

    async fn rewrite_tail(&self, segment: u64, offset: u64, data: Vec<u8>) -> io::Result<()> {
        self.with_state(|state| {
            state.segments.get_mut(&segment)?.splice(offset as usize.., data);
            Some(())
        })
    }

    fn get_space(&self) -> Option<DiskSpace> {
        self.disk.0.lock().get_space()
    }

    async fn delete_segment(&self, segment: u64) -> io::Result<()> {
        self.with_state(|state| state.segments.remove(&segment).map(drop))
    }

    async fn quarantine_segment(&self, segment: u64) -> io::Result<()> {
        self.delete_segment(segment).await
    }

    fn read_sync_record(&self) -> Option<SyncRecord> {
        self.disk.get_sync_record()
    }

    fn write_sync_record(&self, record: SyncRecord) -> io::Result<()> {
        self.with_state(|state| Some(state.sync_record.replace(record))).map(drop)
    }
}
