//! Reads the copies of a store on the same machine from its files, without a request.
//!
//! A file gets its name only when it is complete and durable, and never changes afterwards. Every
//! failure here makes the caller ask the store, which detects and repairs a corrupt copy.
//! See `journal/cold-start.md`.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::object_file::{
    MAX_HEADER_BYTES, decode_header, get_content_offset, get_object_path, read_header_bytes,
    read_verified,
};
use crate::page_cache;
use crate::protocol::{ByteRange, DirectoryId, ObjectInfo};

/// A process may have as few as 1,024 file descriptors.
const MAX_OPEN_FILE_COUNT: usize = 128;
/// Each read that may wait for the disk has a thread.
const MAX_CONCURRENT_READS: usize = 16;

impl DirectoryId {
    pub(crate) fn read_from(path: &Path) -> Option<Self> {
        let (path, metadata) = (std::path::absolute(path).ok()?, path.metadata().ok()?);
        Some(Self { path: path.to_str()?.into(), device: metadata.dev(), inode: metadata.ino() })
    }
}

struct OpenFile {
    file: File,
    info: ObjectInfo,
    content_offset: u64,
}

/// The data directory of one running store.
pub(crate) struct LocalFiles {
    directory: PathBuf,
    /// Each key has one position, which keeps the file that was opened last.
    open_files: Vec<Mutex<Option<Arc<OpenFile>>>>,
    read_permits: Arc<Semaphore>,
}

impl LocalFiles {
    /// Returns `None` unless this process finds the store's own directory under its path. A
    /// container may have another one there. It may block.
    pub fn open(id: &DirectoryId) -> Option<Self> {
        (DirectoryId::read_from(id.path.as_ref())? == *id).then(|| Self {
            directory: id.path.clone().into(),
            open_files: (0..MAX_OPEN_FILE_COUNT).map(|_| Mutex::default()).collect(),
            read_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_READS)),
        })
    }

    /// Closes the files, so that those of deleted objects take no space. It may block.
    pub fn close_files(&self) {
        for slot in &self.open_files {
            let file = slot.lock().take();
            drop(file);
        }
    }

    /// Returns a verified range of the copy of `key`.
    pub async fn read_object(&self, key: &str, range: ByteRange) -> Option<(ObjectInfo, Bytes)> {
        let permit = self.read_permits.clone().acquire_owned().await.ok()?;
        let (path, key) = (get_object_path(&self.directory, key), key.to_owned());
        let read_file = move || {
            let _permit = permit;
            let file = File::open(path).ok()?;
            let info = parse_header(&read_header_bytes(&file, MAX_HEADER_BYTES).ok()?, &key)?;
            let content = read_verified(&file, &info, range.resolve_range(info.size)).ok()?;
            Some((info, content))
        };
        tokio::task::spawn_blocking(read_file).await.ok()?
    }

    /// Returns `range` of the copy of `key` if it is in the kernel's page cache. The bytes are not
    /// verified, and the object may have been deleted a moment ago.
    pub fn try_read_range(&self, key: &str, range: Range<u64>) -> Option<Bytes> {
        let hash = xxhash_rust::xxh3::xxh3_64(key.as_bytes());
        let slot = &self.open_files[hash as usize % MAX_OPEN_FILE_COUNT];
        let cached = slot.lock().clone().filter(|open| open.info.key == key);
        let open = cached.or_else(|| {
            let open = Arc::new(self.try_open_file(key)?);
            let replaced = slot.lock().replace(open.clone());
            drop(replaced);
            Some(open)
        })?;
        let offset = open.content_offset;
        let range =
            (range.end <= open.info.size).then(|| offset + range.start..offset + range.end)?;
        page_cache::read_cached(&open.file, range).ok().map(Bytes::from)
    }

    fn try_open_file(&self, key: &str) -> Option<OpenFile> {
        let file = page_cache::open_cached(&get_object_path(&self.directory, key)).ok()?;
        page_cache::disable_read_ahead(&file);
        // A shorter file is read through the store.
        let info = parse_header(&page_cache::read_cached(&file, 0..MAX_HEADER_BYTES).ok()?, key)?;
        Some(OpenFile { file, content_offset: get_content_offset(&info), info })
    }
}

fn parse_header(bytes: &[u8], key: &str) -> Option<ObjectInfo> {
    let is_valid =
        |info: &ObjectInfo| info.key == key && info.size <= crate::MAX_OBJECT_BYTES as u64;
    decode_header(bytes).ok().filter(is_valid)
}
