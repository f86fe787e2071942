//! The disk tier of the block cache, which survives restarts: one sparse file for each object.
//!
//! A file has a table of one checksum for each block, and then the blocks at their own offsets. Its
//! name has the object's content hash, and each checksum covers that name. So a block is returned only
//! for the content that the reader's manifest names, even if a restore has reused the object's name.
//! Nothing is synced. Any failure is a cache miss. See `journal/decisions/persistent-cache.md`.
//!
//! Invariant: only the writer thread creates or deletes files, and `FileTable` lists each of its files.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::BlockKey;
use crate::{ContentHash, ObjectId, StoredObject};

/// Blocks that may wait for the writer thread. Further blocks are not cached on disk.
const WRITE_QUEUE_LENGTH: usize = 2048;
/// While it is idle, the writer thread deletes evicted files and checks the free space this often.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// While it is busy, it checks the free space after this many blocks.
const BLOCKS_PER_SPACE_CHECK: u32 = 64;
const CHECKSUM_BYTES: u64 = 8;
const FILE_SYSTEM_BLOCK_BYTES: u64 = 4096;

#[derive(Clone)]
pub(crate) struct DiskCache {
    files: Arc<CacheFiles>,
    write_queue: SyncSender<(BlockKey, Bytes)>,
}

struct CacheFiles {
    directory: PathBuf,
    block_bytes: u64,
    max_bytes: u64,
    table: Mutex<FileTable>,
}

#[derive(Default)]
struct FileTable {
    entries: HashMap<StoredObject, FileEntry>,
    /// Removed from `entries`, and not yet deleted.
    evicted_objects: Vec<StoredObject>,
    byte_count: u64,
    use_count: u64,
}

#[derive(Default)]
struct FileEntry {
    block_indexes: RoaringBitmap,
    byte_count: u64,
    /// `FileTable::use_count` at the last read or write.
    last_use: u64,
}

impl FileTable {
    fn touch_entry(&mut self, object: StoredObject, added_bytes: u64) -> &mut FileEntry {
        (self.use_count, self.byte_count) = (self.use_count + 1, self.byte_count + added_bytes);
        let entry = self.entries.entry(object).or_default();
        (entry.last_use, entry.byte_count) = (self.use_count, entry.byte_count + added_bytes);
        entry
    }

    fn contains_block(&self, key: &BlockKey) -> bool {
        let entry = self.entries.get(&key.object);
        entry.is_some_and(|entry| entry.block_indexes.contains(key.index as u32))
    }

    fn evict_object(&mut self, object: StoredObject) {
        if let Some(entry) = self.entries.remove(&object) {
            self.byte_count -= entry.byte_count;
            self.evicted_objects.push(object);
        }
    }

    /// Evicts the least recently used files. It frees a sixteenth more, so that it rarely sorts.
    fn shrink_to(&mut self, byte_limit: u64) {
        if self.byte_count <= byte_limit {
            return;
        }
        let mut objects =
            Vec::from_iter(self.entries.iter().map(|(key, entry)| (entry.last_use, *key)));
        objects.sort_unstable();
        for (_, object) in objects {
            if self.byte_count > byte_limit - byte_limit / 16 {
                self.evict_object(object);
            }
        }
    }
}

impl DiskCache {
    /// Starts the writer thread, which first lists the files that `directory` already has.
    #[allow(clippy::disallowed_methods, reason = "the simulation does not reach it")]
    pub fn open(directory: &Path, max_bytes: u64, block_bytes: u64) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        let (directory, table) = (directory.to_owned(), Mutex::default());
        let files = Arc::new(CacheFiles { directory, block_bytes, max_bytes, table });
        let (write_queue, receiver) = sync_channel(WRITE_QUEUE_LENGTH);
        let writer_files = files.clone();
        let thread = std::thread::Builder::new().name("layer-disk-cache".into());
        thread.spawn(move || writer_files.run_writer(&receiver))?;
        Ok(Self { files, write_queue })
    }

    pub(super) fn contains_block(&self, key: &BlockKey) -> bool {
        self.files.table.lock().contains_block(key)
    }

    pub fn get_byte_count(&self) -> u64 {
        self.files.table.lock().byte_count
    }

    pub fn list_objects(&self) -> Vec<StoredObject> {
        self.files.table.lock().entries.keys().copied().collect()
    }

    /// Queues `block` for writing, or drops it if the queue is full.
    pub(super) fn insert_block(&self, key: BlockKey, block: Bytes) {
        let _ = self.write_queue.try_send((key, block));
    }

    /// The files are deleted within [`MAINTENANCE_INTERVAL`].
    pub fn evict_objects(&self, objects: impl IntoIterator<Item = StoredObject>) {
        let mut table = self.files.table.lock();
        objects.into_iter().for_each(|object| table.evict_object(object));
    }

    /// Reads and verifies a block with blocking I/O. After a failure it evicts the whole file.
    pub(super) fn read_block(&self, key: &BlockKey) -> Option<Bytes> {
        {
            let mut table = self.files.table.lock();
            table.contains_block(key).then(|| table.touch_entry(key.object, 0))?;
        }
        let result = self.files.read_block(key);
        result.inspect_err(|_| self.evict_objects([key.object])).ok()
    }
}

impl CacheFiles {
    fn format_name(&self, object: &StoredObject) -> String {
        let StoredObject { id: ObjectId { shard, term, sequence }, length, content_hash } = object;
        let (block_bytes, hash) = (self.block_bytes, u128::from_be_bytes(content_hash.0));
        format!("{shard:x}-{term:x}-{sequence:x}-{length:x}-{hash:x}-{block_bytes:x}")
    }

    /// Returns `None` unless `name` is a result of [`Self::format_name`].
    fn parse_name(&self, name: &str) -> Option<StoredObject> {
        let mut numbers = name.split('-').map(|text| u128::from_str_radix(text, 16).ok());
        let [shard, term, sequence, length, hash] =
            std::array::from_fn(|_| numbers.next().flatten());
        let id = ObjectId { shard: shard? as u32, term: term? as u64, sequence: sequence? as u64 };
        let content_hash = ContentHash(hash?.to_be_bytes());
        Some(StoredObject { id, length: length? as u64, content_hash })
            .filter(|object| self.format_name(object) == name)
    }

    /// Returns the size of the checksum table, with its padding.
    fn compute_table_bytes(&self, object: &StoredObject) -> u64 {
        let block_count = object.length.div_ceil(self.block_bytes);
        (block_count * CHECKSUM_BYTES).next_multiple_of(FILE_SYSTEM_BLOCK_BYTES)
    }

    fn compute_block_length(&self, key: &BlockKey) -> u64 {
        key.object.length.saturating_sub(key.index * self.block_bytes).min(self.block_bytes)
    }

    fn compute_block_offset(&self, key: &BlockKey) -> u64 {
        self.compute_table_bytes(&key.object) + key.index * self.block_bytes
    }

    /// The result is never all zeros, which marks an absent block.
    fn compute_checksum(name: &str, index: u64, block: &[u8]) -> [u8; CHECKSUM_BYTES as usize] {
        (xxh3_64_with_seed(block, xxh3_64(name.as_bytes()) ^ index) | 1).to_le_bytes()
    }

    fn read_block(&self, key: &BlockKey) -> io::Result<Bytes> {
        let name = self.format_name(&key.object);
        let file = File::open(self.directory.join(&name))?;
        let mut block = vec![0; self.compute_block_length(key) as usize];
        let mut checksum = [0; CHECKSUM_BYTES as usize];
        file.read_exact_at(&mut checksum, key.index * CHECKSUM_BYTES)?;
        file.read_exact_at(&mut block, self.compute_block_offset(key))?;
        let is_valid = checksum == Self::compute_checksum(&name, key.index, &block);
        is_valid.then(|| block.into()).ok_or_else(|| io::ErrorKind::InvalidData.into())
    }

    fn write_block(&self, key: &BlockKey, block: &[u8]) -> io::Result<()> {
        let name = self.format_name(&key.object);
        let mut options = File::options();
        let file = options.write(true).create(true).open(self.directory.join(&name))?;
        file.write_all_at(block, self.compute_block_offset(key))?;
        let checksum = Self::compute_checksum(&name, key.index, block);
        file.write_all_at(&checksum, key.index * CHECKSUM_BYTES)
    }

    /// Adds the block `key` to the table, with the space that it takes.
    fn record_block(&self, table: &mut FileTable, key: &BlockKey) {
        let mut added_bytes =
            self.compute_block_length(key).next_multiple_of(FILE_SYSTEM_BLOCK_BYTES);
        if !table.entries.contains_key(&key.object) {
            added_bytes += self.compute_table_bytes(&key.object);
        }
        table.touch_entry(key.object, added_bytes).block_indexes.insert(key.index as u32);
    }

    /// Adds the blocks of an earlier process's file to the table. Returns `None` if it adds none.
    fn load_file(&self, entry: &fs::DirEntry) -> Option<()> {
        // An object of release 0.3.0 or earlier has no content hash, so its name may have been reused.
        let object = self.parse_name(entry.file_name().to_str()?)?;
        let table_bytes = self.compute_table_bytes(&object);
        if object.content_hash == ContentHash::default()
            || table_bytes > entry.metadata().ok()?.len()
        {
            return None;
        }
        let mut checksums = vec![0; table_bytes as usize];
        File::open(entry.path()).ok()?.read_exact_at(&mut checksums, 0).ok()?;
        let mut table = self.table.lock();
        for (index, checksum) in (0..).zip(checksums.chunks(CHECKSUM_BYTES as usize)) {
            if checksum != [0; CHECKSUM_BYTES as usize] {
                self.record_block(&mut table, &BlockKey { object, index });
            }
        }
        table.entries.contains_key(&object).then_some(())
    }

    fn load_files(&self) -> io::Result<()> {
        let mut entries = Vec::from_iter(fs::read_dir(&self.directory)?.flatten());
        let read_time = |entry: &fs::DirEntry| entry.metadata()?.modified();
        entries.sort_by_cached_key(|entry| read_time(entry).unwrap_or(SystemTime::UNIX_EPOCH));
        for entry in entries {
            if self.load_file(&entry).is_none() {
                _ = fs::remove_file(entry.path());
            }
        }
        Ok(())
    }

    /// Returns the size that the cache may have: half of the space that is free without it.
    fn compute_byte_limit(&self) -> u64 {
        let statistics = rustix::fs::statvfs(&self.directory);
        let free_bytes = statistics.map_or(0, |disk| disk.f_bavail.saturating_mul(disk.f_frsize));
        (free_bytes.saturating_add(self.table.lock().byte_count) / 2).min(self.max_bytes)
    }

    fn delete_evicted_files(&self) {
        let objects = std::mem::take(&mut self.table.lock().evicted_objects);
        for object in objects {
            // The writer may have added a block since the eviction.
            let mut table = self.table.lock();
            table.byte_count -= table.entries.remove(&object).map_or(0, |entry| entry.byte_count);
            drop(table);
            _ = fs::remove_file(self.directory.join(self.format_name(&object)));
        }
    }

    fn run_writer(&self, queue: &Receiver<(BlockKey, Bytes)>) {
        if let Err(error) = self.load_files() {
            tracing::warn!(directory = %self.directory.display(), %error, "cannot list the disk cache");
        }
        loop {
            let byte_limit = self.compute_byte_limit();
            for _ in 0..BLOCKS_PER_SPACE_CHECK {
                self.table.lock().shrink_to(byte_limit);
                self.delete_evicted_files();
                let (key, block) = match queue.recv_timeout(MAINTENANCE_INTERVAL) {
                    Ok(request) => request,
                    Err(RecvTimeoutError::Timeout) => break,
                    Err(RecvTimeoutError::Disconnected) => return self.delete_evicted_files(),
                };
                if byte_limit == 0 || self.table.lock().contains_block(&key) {
                    continue;
                }
                let result = self.write_block(&key, &block);
                let mut table = self.table.lock();
                self.record_block(&mut table, &key);
                if let Err(error) = result {
                    tracing::debug!(%error, "disk cache write failed");
                    table.evict_object(key.object);
                }
            }
        }
    }
}
