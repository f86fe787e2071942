//! The disk tier of the block cache: one file of fixed-size slots with CLOCK eviction.
//!
//! It receives the blocks that the memory tier evicts, so it writes nothing while all fit in memory.
//! The index exists only in memory, so the tier is empty after a restart and an old disk can never
//! supply bytes. Every read is verified against the checksum in the index, which also detects a
//! slot that was reused during the read. Any failure is a cache miss.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};

use bytes::Bytes;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::BlockKey;
use crate::ObjectId;

/// Blocks that may wait for the writer thread. Further blocks are not cached on disk.
const WRITE_QUEUE_LENGTH: usize = 2048;

#[derive(Clone)]
pub(super) struct DiskCache {
    file: Arc<SlotFile>,
    write_queue: SyncSender<(BlockKey, Bytes)>,
}

struct SlotFile {
    file: File,
    slot_bytes: u64,
    table: Mutex<SlotTable>,
}

struct SlotTable {
    slot_limit: usize,
    entries: HashMap<BlockKey, SlotEntry>,
    /// The key last written to each slot.
    owners: Vec<BlockKey>,
    clock_hand: usize,
}

#[derive(Clone, Copy)]
struct SlotEntry {
    slot: usize,
    length: u32,
    checksum: u64,
    is_referenced: bool,
}

impl DiskCache {
    /// Creates an unlinked file in `directory`, which grows to at most `byte_limit`.
    #[allow(clippy::disallowed_methods, reason = "the simulation does not reach it")]
    pub fn create(directory: &Path, byte_limit: u64, slot_bytes: u64) -> std::io::Result<Self> {
        std::fs::create_dir_all(directory)?;
        let table = SlotTable {
            slot_limit: (byte_limit / slot_bytes).max(1) as usize,
            entries: HashMap::new(),
            owners: Vec::new(),
            clock_hand: 0,
        };
        let file = tempfile::tempfile_in(directory)?;
        let file = Arc::new(SlotFile { file, slot_bytes, table: Mutex::new(table) });
        let (write_queue, receiver) = sync_channel::<(BlockKey, Bytes)>(WRITE_QUEUE_LENGTH);
        let writer_file = file.clone();
        std::thread::Builder::new().name("layer-disk-cache".into()).spawn(move || {
            for (key, block) in receiver {
                if let Err(error) = writer_file.write_block(key, &block) {
                    tracing::debug!(%error, "disk cache write failed");
                }
            }
        })?;
        Ok(Self { file, write_queue })
    }

    pub fn contains_block(&self, key: &BlockKey) -> bool {
        self.file.table.lock().entries.contains_key(key)
    }

    /// Queues `block` for writing, or drops it if the queue is full.
    pub fn insert_block(&self, key: BlockKey, block: Bytes) {
        let _ = self.write_queue.try_send((key, block));
    }

    pub fn remove_block(&self, key: &BlockKey) {
        self.file.table.lock().entries.remove(key);
    }

    pub fn evict_objects(&self, is_evicted: impl Fn(ObjectId) -> bool) {
        self.file.table.lock().entries.retain(|key, _| !is_evicted(key.object));
    }

    /// Reads a block with blocking I/O.
    pub fn read_block(&self, key: &BlockKey) -> Option<Bytes> {
        let entry = {
            let mut table = self.file.table.lock();
            let entry = table.entries.get_mut(key)?;
            entry.is_referenced = true;
            *entry
        };
        let mut block = vec![0; entry.length as usize];
        let result =
            self.file.file.read_exact_at(&mut block, entry.slot as u64 * self.file.slot_bytes);
        if result.is_err() || xxh3_64(&block) != entry.checksum {
            self.remove_block(key);
            return None;
        }
        Some(block.into())
    }
}

impl SlotFile {
    fn write_block(&self, key: BlockKey, block: &[u8]) -> std::io::Result<()> {
        let Some(slot) = self.table.lock().allocate_slot(key) else { return Ok(()) };
        self.file.write_all_at(block, slot as u64 * self.slot_bytes)?;
        let (length, checksum) = (block.len() as u32, xxh3_64(block));
        let entry = SlotEntry { slot, length, checksum, is_referenced: false };
        self.table.lock().entries.insert(key, entry);
        Ok(())
    }
}

impl SlotTable {
    /// Returns a free slot for `key`, evicting a block if needed, or `None` if `key` is cached.
    fn allocate_slot(&mut self, key: BlockKey) -> Option<usize> {
        if self.entries.contains_key(&key) {
            return None;
        }
        if self.owners.len() < self.slot_limit {
            self.owners.push(key);
            return Some(self.owners.len() - 1);
        }
        loop {
            let slot = self.clock_hand;
            self.clock_hand = (slot + 1) % self.slot_limit;
            let owner = self.owners[slot];
            if let Some(entry) = self.entries.get_mut(&owner).filter(|entry| entry.slot == slot) {
                if std::mem::take(&mut entry.is_referenced) {
                    continue;
                }
                self.entries.remove(&owner);
            }
            self.owners[slot] = key;
            return Some(slot);
        }
    }
}
