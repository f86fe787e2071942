//! Reads the copies of a store on the same machine from its files, without a request.
//!
//! A file gets its name only when it is complete and durable, and never changes afterwards. Every
//! failure here makes the caller ask the store, which detects and repairs a corrupt copy.
//!
//! A read that misses the page cache fails at once, but still queues a disk read, and blocks if that
//! queue is full. So the kernel is asked first. If it cannot tell, such reads are limited, and stop
//! while the disk is slow.
//! See `journal/decisions/cold-start.md`.

use std::fs::File;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::object_file::{
    BLOCK_BYTES, MAX_HEADER_BYTES, decode_header, get_object_path, read_header_bytes,
    read_verified_into, read_verified_with,
};
use crate::page_cache;
use crate::protocol::{ByteRange, DirectoryId, ObjectInfo};

/// A process may have as few as 1,024 file descriptors.
const MAX_OPEN_FILE_COUNT: usize = 128;
/// Each read that may wait for the disk has a thread.
const MAX_CONCURRENT_READS: usize = 16;
/// The calling thread allocates the buffer of a read up to this size. The allocator would otherwise keep
/// about 10 MB of freed buffers for each blocking thread (journal/decisions/ageing.md).
const MAX_CALLER_BUFFER_BYTES: u64 = 512 << 10;
/// The misses of the page cache that may occur before the disk has answered another read.
const MAX_UNANSWERED_MISS_COUNT: u32 = 48;
/// After a longer read, the files are not read for `PAUSE_FACTOR` times its duration.
const SLOW_READ_DURATION: Duration = Duration::from_millis(200);
const PAUSE_FACTOR: u32 = 10;
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// Bounds the blocked threads of all directories, including those that were dropped during a stall.
static THREAD_PERMITS: Semaphore = Semaphore::const_new(MAX_CONCURRENT_READS);

/// How the disk has answered recently.
#[derive(Default)]
struct DiskHealth {
    unanswered_miss_count: AtomicU32,
    pause_end: Mutex<Option<Instant>>,
}

impl DiskHealth {
    fn record_read(&self, duration: Duration, now: Instant) {
        self.unanswered_miss_count.store(0, Relaxed);
        if duration > SLOW_READ_DURATION {
            let mut pause_end = self.pause_end.lock();
            *pause_end = (*pause_end).max(Some(now + MAX_PAUSE.min(duration * PAUSE_FACTOR)));
        }
    }

    fn is_paused(&self, get_time: impl FnOnce() -> Instant) -> bool {
        let mut pause_end = self.pause_end.lock();
        pause_end.take_if(|end| *end <= get_time());
        pause_end.is_some()
    }
}

struct OpenFile {
    file: File,
    info: ObjectInfo,
}

/// The data directory of one running store.
pub(crate) struct LocalFiles {
    directory: PathBuf,
    /// Each key has one position, which keeps the file that was opened last.
    open_files: Vec<Mutex<Option<Arc<OpenFile>>>>,
    read_permits: Arc<Semaphore>,
    /// The runtime that opened the directory. Reads from all runtimes share its blocking threads.
    runtime: Option<Handle>,
    health: Arc<DiskHealth>,
}

impl LocalFiles {
    /// Returns `None` unless this process finds the store's own directory under its path. A
    /// container may have another one there. It may block.
    pub fn open(id: &DirectoryId) -> Option<Self> {
        (DirectoryId::read_from(id.path.as_ref())? == *id).then(|| Self {
            directory: id.path.clone().into(),
            open_files: (0..MAX_OPEN_FILE_COUNT).map(|_| Mutex::default()).collect(),
            read_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_READS)),
            runtime: Handle::try_current().ok(),
            health: Arc::default(),
        })
    }

    /// Returns whether a recent read has found the disk slow.
    pub fn is_slow(&self) -> bool {
        self.health.is_paused(Instant::now)
    }

    /// Closes the files, so that those of deleted objects take no space. It may block.
    pub fn close_files(&self) {
        // The misses may have been of objects that only other stores have.
        if self.read_permits.available_permits() == MAX_CONCURRENT_READS {
            self.health.unanswered_miss_count.store(0, Relaxed);
        }
        for slot in &self.open_files {
            let file = slot.lock().take();
            drop(file);
        }
    }

    /// Returns a verified range of the copy of `key`.
    pub async fn read_object(&self, key: &str, range: ByteRange) -> Option<(ObjectInfo, Bytes)> {
        let permit = self.read_permits.clone().acquire_owned().await.ok()?;
        let thread_permit = THREAD_PERMITS.try_acquire().ok()?;
        let (path, key) = (get_object_path(&self.directory, key), key.to_owned());
        let byte_count = range.resolve_range(crate::MAX_OBJECT_BYTES as u64).count() as u64;
        let buffer = Vec::with_capacity(match byte_count {
            ..=MAX_CALLER_BUFFER_BYTES => (byte_count + 2 * BLOCK_BYTES) as usize,
            _ => 0,
        });
        let read_file = move || {
            let file = File::open(path).ok()?;
            let info = parse_header(&read_header_bytes(&file, MAX_HEADER_BYTES).ok()?, &key)?;
            let content =
                read_verified_into(buffer, &file, &info, range.resolve_range(info.size)).ok()?;
            Some((info, content))
        };
        let health = self.health.clone();
        let runtime = self.runtime.clone().unwrap_or_else(Handle::current);
        let task = runtime.spawn_blocking(move || {
            // `thread_permit` is released first, so that the next holder of `permit` finds it.
            let (_permits, start_time) = ((thread_permit, permit), Instant::now());
            let result = read_file();
            health.record_read(start_time.elapsed(), Instant::now());
            result
        });
        task.await.ok()?
    }

    /// Returns a verified range of the copy of `key` if it is in the kernel's page cache. The
    /// object may have been deleted a moment ago.
    pub fn try_read_range(&self, key: &str, range: Range<u64>) -> Option<Bytes> {
        if self.health.unanswered_miss_count.load(Relaxed) >= MAX_UNANSWERED_MISS_COUNT
            || self.read_permits.available_permits() == 0
            || self.is_slow()
        {
            return None;
        }
        let hash = xxhash_rust::xxh3::xxh3_64(key.as_bytes());
        let slot = &self.open_files[hash as usize % MAX_OPEN_FILE_COUNT];
        let cached = slot.lock().clone().filter(|open| open.info.key == key);
        let open = cached.or_else(|| {
            let open = Arc::new(self.try_open_file(key)?);
            let replaced = slot.lock().replace(open.clone());
            drop(replaced);
            Some(open)
        })?;
        if range.end > open.info.size {
            return None;
        }
        read_verified_with(|range| Ok(self.read_cached(&open.file, range)?), &open.info, range).ok()
    }

    fn read_cached(&self, file: &File, range: Range<u64>) -> std::io::Result<Vec<u8>> {
        if page_cache::is_known_absent(file, &range) {
            return Err(std::io::ErrorKind::WouldBlock.into());
        }
        let count_miss = |_: &_| _ = self.health.unanswered_miss_count.fetch_add(1, Relaxed);
        page_cache::read_cached(file, range).inspect_err(count_miss)
    }

    fn try_open_file(&self, key: &str) -> Option<OpenFile> {
        let file = page_cache::open_cached(&get_object_path(&self.directory, key)).ok()?;
        page_cache::disable_read_ahead(&file);
        // A shorter file is read through the store.
        let info = parse_header(&self.read_cached(&file, 0..MAX_HEADER_BYTES).ok()?, key)?;
        Some(OpenFile { file, info })
    }
}

fn parse_header(bytes: &[u8], key: &str) -> Option<ObjectInfo> {
    let is_valid =
        |info: &ObjectInfo| info.key == key && info.size <= crate::MAX_OBJECT_BYTES as u64;
    decode_header(bytes).ok().filter(is_valid)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn absent_range_is_not_read_and_does_not_stop_the_reads_of_cached_ones() {
        use std::os::unix::fs::FileExt;

        let directory = tempfile::tempdir().unwrap();
        let files = LocalFiles::open(&DirectoryId::read_from(directory.path()).unwrap()).unwrap();
        let file = tempfile::tempfile_in(&directory).unwrap();
        // The hole before these bytes is not in the page cache.
        file.write_all_at(b"cached", 64 << 20).unwrap();
        assert!(!page_cache::is_known_absent(&file, &(64 << 20..(64 << 20) + 6)));
        if !page_cache::is_known_absent(&file, &(0..8192)) {
            return eprintln!("skipped: this kernel lacks cachestat");
        }
        assert!(files.read_cached(&file, 0..8192).is_err());
        assert!(page_cache::is_known_absent(&file, &(0..4096)), "the kernel has started a read");
        assert_eq!(files.health.unanswered_miss_count.load(Relaxed), 0);
    }

    #[test]
    fn stalled_directories_share_one_limit_of_threads() {
        use futures::FutureExt;

        // The only blocking thread is occupied, so no read finishes.
        let runtime =
            tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
        let (_stall_sender, stall_receiver) = std::sync::mpsc::channel::<()>();
        runtime.spawn_blocking(move || stall_receiver.recv());
        let _guard = runtime.enter();
        let directory = tempfile::tempdir().unwrap();
        let id = DirectoryId::read_from(directory.path()).unwrap();
        let is_read_started = |_: &usize| {
            let files = LocalFiles::open(&id).unwrap();
            files.read_object("key", ByteRange::Suffix(1)).now_or_never().is_none()
        };
        let started_count = (0..3 * MAX_CONCURRENT_READS).filter(is_read_started).count();
        assert_eq!(started_count, MAX_CONCURRENT_READS);
    }

    #[test]
    fn a_slow_read_pauses_the_reads_in_proportion() {
        let (health, start_time) = (DiskHealth::default(), Instant::now());
        let is_paused = |seconds| health.is_paused(|| start_time + Duration::from_secs(seconds));
        health.record_read(SLOW_READ_DURATION, start_time);
        assert!(!is_paused(0));
        for duration_ms in [1000, 300, 1] {
            health.record_read(Duration::from_millis(duration_ms), start_time);
        }
        assert_eq!([9, 10].map(is_paused), [true, false]);
    }
}
