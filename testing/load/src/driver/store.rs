//! A device store in memory that can be copied cheaply and can crash at a chosen operation.
//!
//! Files are lists of shared, copy-on-write blocks, so a backup or a clone costs one pointer per
//! block, and devices made from one template share its pages.

use std::collections::BTreeMap;
use std::sync::Arc;

use lazypage_client::{DeviceFile, DeviceStore};
use lazypage_core::{Result, bail};
use parking_lot::Mutex;
use rand::Rng;

use crate::random::RandomStream;

const BLOCK_BYTES: usize = 4096;

#[derive(Clone, Debug, Default)]
struct FileImage {
    /// Bytes past `length` are zero.
    blocks: Vec<Arc<[u8; BLOCK_BYTES]>>,
    length: usize,
}

/// The content of all files at one moment.
#[derive(Clone, Debug, Default)]
pub struct StoreImage(BTreeMap<String, FileImage>);

impl FileImage {
    fn set_length(&mut self, length: usize) {
        self.blocks.resize_with(length.div_ceil(BLOCK_BYTES), || Arc::new([0; BLOCK_BYTES]));
        if length < self.length
            && let Some(block) = self.blocks.get_mut(length / BLOCK_BYTES)
        {
            Arc::make_mut(block)[length % BLOCK_BYTES..].fill(0);
        }
        self.length = length;
    }

    /// Returns what a power loss may leave: each block, and the length, as in `self` or `synced`.
    fn mix_with_synced(&self, synced: &Self, random: &mut RandomStream) -> Self {
        let [mut mixed, mut other] = [self.clone(), synced.clone()];
        if random.random() {
            std::mem::swap(&mut mixed, &mut other);
        }
        other.set_length(mixed.length);
        for (index, block) in other.blocks.into_iter().enumerate() {
            // A truncation that was lost cannot have zeroed blocks.
            let is_truncated =
                (index + 1) * BLOCK_BYTES > self.length && self.length < mixed.length;
            if !is_truncated && random.random() {
                mixed.blocks[index] = block;
            }
        }
        mixed
    }
}

/// Calls `visit` with the block index, the range in that block and the range in the caller's buffer.
fn visit_blocks(
    offset: usize,
    length: usize,
    mut visit: impl FnMut(usize, std::ops::Range<usize>, std::ops::Range<usize>),
) {
    let mut position = 0;
    while position < length {
        let start = (offset + position) % BLOCK_BYTES;
        let count = (BLOCK_BYTES - start).min(length - position);
        visit((offset + position) / BLOCK_BYTES, start..start + count, position..position + count);
        position += count;
    }
}

#[derive(Default)]
struct StoreState {
    current: StoreImage,
    /// Each file as of its last sync; kept only by a store that can lose power.
    synced: Option<StoreImage>,
    /// The store has crashed once this reaches 0.
    remaining_operation_count: Option<u32>,
    is_full: bool,
    instance_id: u64,
}

impl StoreState {
    fn begin_change(&mut self) -> Result<()> {
        if let Some(count) = &mut self.remaining_operation_count {
            *count = count.saturating_sub(1);
            if *count == 0 {
                bail!(Io, "the simulated device has been killed");
            }
        }
        Ok(())
    }
}

/// The store of one process of one device. Clones are handles to the same store.
#[derive(Clone, Default)]
pub struct SimulatedStore(Arc<Mutex<StoreState>>);

impl SimulatedStore {
    /// Creates a store with the content `image`. With `can_lose_power`, it tracks what is synced.
    pub fn from_image(image: StoreImage, can_lose_power: bool) -> Self {
        let synced = can_lose_power.then(|| image.clone());
        Self(Arc::new(Mutex::new(StoreState { current: image, synced, ..Default::default() })))
    }

    /// Sets the identity that a directory has on a disk: a restore in place keeps it, a clone does not.
    pub fn with_instance_id(self, instance_id: u64) -> Self {
        self.0.lock().instance_id = instance_id;
        self
    }

    /// While the store is full, each write stores half of its bytes and fails.
    pub fn set_full(&self, is_full: bool) {
        self.0.lock().is_full = is_full;
    }

    /// Returns the current content, as an atomic backup would.
    pub fn copy_image(&self) -> StoreImage {
        self.0.lock().current.clone()
    }

    /// Lets `operation_count` more writes, truncations and syncs succeed, and fails all later ones.
    pub fn crash_after(&self, operation_count: u32) {
        let remaining_count = &mut self.0.lock().remaining_operation_count;
        *remaining_count = Some(remaining_count.unwrap_or(u32::MAX).min(operation_count + 1));
    }

    /// Returns whether an operation has failed because of [`Self::crash_after`].
    pub fn has_crashed(&self) -> bool {
        self.0.lock().remaining_operation_count == Some(0)
    }

    /// Crashes now, and returns what survives. With `power_loss`, unsynced blocks may be lost.
    pub fn crash_store(&self, power_loss: Option<&mut RandomStream>) -> StoreImage {
        let mut state = self.0.lock();
        state.remaining_operation_count = Some(0);
        let mut image = state.current.clone();
        if let (Some(random), Some(synced)) = (power_loss, &state.synced) {
            for (name, file) in &mut image.0 {
                let synced_file = synced.0.get(name).cloned().unwrap_or_default();
                *file = file.mix_with_synced(&synced_file, random);
            }
        }
        image
    }
}

impl DeviceStore for SimulatedStore {
    fn open_file(&self, name: &str) -> Result<Box<dyn DeviceFile>> {
        self.0.lock().current.0.entry(name.to_owned()).or_default();
        Ok(Box::new(SimulatedFile { store: self.clone(), name: name.to_owned() }))
    }

    fn get_instance_id(&self) -> u64 {
        self.0.lock().instance_id
    }
}

struct SimulatedFile {
    store: SimulatedStore,
    name: String,
}

impl SimulatedFile {
    fn change_file(&self, change: impl FnOnce(&mut FileImage)) -> Result<()> {
        let mut state = self.store.0.lock();
        state.begin_change()?;
        state.current.0.get_mut(&self.name).map(change);
        Ok(())
    }
}

impl DeviceFile for SimulatedFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let state = self.store.0.lock();
        let file = &state.current.0[&self.name];
        if offset.saturating_add(buffer.len() as u64) > file.length as u64 {
            bail!(Io, "file {} has no {} bytes at offset {offset}", self.name, buffer.len());
        }
        visit_blocks(offset as usize, buffer.len(), |index, block_range, buffer_range| {
            buffer[buffer_range].copy_from_slice(&file.blocks[index][block_range]);
        });
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let is_full = self.store.0.lock().is_full;
        let bytes = if is_full { &bytes[..bytes.len() / 2] } else { bytes };
        self.change_file(|file| {
            file.set_length(file.length.max(offset as usize + bytes.len()));
            visit_blocks(offset as usize, bytes.len(), |index, block_range, buffer_range| {
                Arc::make_mut(&mut file.blocks[index])[block_range]
                    .copy_from_slice(&bytes[buffer_range]);
            });
        })?;
        if is_full {
            bail!(Io, "no space left for file {}", self.name);
        }
        Ok(())
    }

    fn get_length(&self) -> Result<u64> {
        Ok(self.store.0.lock().current.0[&self.name].length as u64)
    }

    fn truncate(&self, length: u64) -> Result<()> {
        self.change_file(|file| file.set_length(file.length.min(length as usize)))
    }

    fn sync(&self) -> Result<()> {
        let state = &mut *self.store.0.lock();
        state.begin_change()?;
        if let Some(synced) = &mut state.synced {
            synced.0.insert(self.name.clone(), state.current.0[&self.name].clone());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
