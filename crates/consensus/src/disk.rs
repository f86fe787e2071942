//! The storage under the write-ahead log: numbered, append-only segments.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

use crate::space_reserve::SpaceReserve;
use crate::sync_record::{SyncRecord, SyncRecordFile};
use crate::{DiskPressure, DiskSpace};

/// Numbered segments. The write-ahead log appends to one segment at a time.
#[async_trait]
pub trait Disk: Send + Sync + 'static {
    /// Lists the segment numbers, in any order.
    async fn list_segments(&self) -> io::Result<Vec<u64>>;

    /// Reads a whole segment. The one that was appended to last may end with further zeros.
    async fn read_segment(&self, segment: u64) -> io::Result<Vec<u8>>;

    /// Appends `data`, creating the segment if necessary, and returns once both are durable.
    /// After an error or a crash, any part of `data` may have been written.
    async fn append_and_sync(&self, segment: u64, data: Vec<u8>) -> io::Result<()>;

    /// Writes `data` at `offset` of an existing segment, which then ends after it, and returns once
    /// that is durable. It needs no free space if the segment already has those bytes.
    async fn rewrite_tail(&self, segment: u64, offset: u64, data: Vec<u8>) -> io::Result<()>;

    /// Returns the space after the last operation, if it is known. It performs no I/O.
    fn get_space(&self) -> Option<DiskSpace> {
        None
    }

    /// Keeps `byte_count` bytes of the disk for `segment`, which does not exist yet. It first frees the
    /// space of an earlier call whose segment has not been created. Returns false if the disk lacks the space.
    async fn allocate_segment(&self, _segment: u64, _byte_count: u64) -> bool {
        true
    }

    /// Deletes a segment. The deletion need not be durable before the next segment is created.
    async fn delete_segment(&self, segment: u64) -> io::Result<()>;

    /// Removes a segment of a corrupt log from the listing, and keeps its bytes for an operator.
    async fn quarantine_segment(&self, segment: u64) -> io::Result<()>;

    /// Returns the last record that a process has written since the machine started.
    fn read_sync_record(&self) -> Option<SyncRecord> {
        None
    }

    /// Keeps `record` in the machine's memory, apart from the segments.
    fn write_sync_record(&self, _record: SyncRecord) -> io::Result<()> {
        Ok(())
    }
}

/// A short append that extends a file adds this many zeros. The appends that overwrite them change
/// no metadata, so their fsync needs no commit of the file system's journal (journal/decisions/raft-cpu.md).
const PADDING_BYTES: usize = 512 << 10;
/// Longer appends would write most bytes twice, for few saved commits.
const MAX_PADDED_APPEND_BYTES: usize = 64 << 10;
const FULL_DISK_RETRY_DELAY: Duration = Duration::from_millis(100);
/// An empty file with allocated space. It becomes a segment only at the first append, since replay
/// permits a torn tail or padding only in the last segment.
const ALLOCATION_FILE_NAME: &str = "allocation";

struct OpenSegment {
    number: u64,
    file: File,
    data_length: u64,
    /// With the padding.
    file_length: u64,
}

/// Segment files in a directory. On a full disk an append waits for space, as on a stalled one.
pub struct FileDisk(Arc<Directory>);

struct Directory {
    path: PathBuf,
    /// Holds the lock, and makes the creation of a segment durable.
    handle: File,
    open_segment: Mutex<Option<OpenSegment>>,
    sync_record: Option<SyncRecordFile>,
    space: Mutex<Option<DiskSpace>>,
    reserve: Option<Mutex<SpaceReserve>>,
    has_appended: AtomicBool,
    /// The segment that [`ALLOCATION_FILE_NAME`] is for.
    allocated_segment: Mutex<Option<u64>>,
}

impl FileDisk {
    /// Opens `directory`, creating it if necessary, and locks it against other processes.
    pub fn open(directory: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(directory)?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::create_dir_all(&path)?;
        for parent in path.ancestors().skip(1).take(missing_count) {
            File::open(parent)?.sync_all()?;
        }
        let handle = File::open(&path)?;
        handle.try_lock().map_err(|error| {
            io::Error::other(format!("cannot lock {}: {error}", path.display()))
        })?;
        let sync_record = SyncRecordFile::open(&handle).inspect_err(|error| {
            tracing::warn!(%error, "cannot keep a sync record, so each restart needs all voters");
        });
        let (open_segment, sync_record) = (Mutex::new(None), sync_record.ok());
        _ = fs::remove_file(path.join(ALLOCATION_FILE_NAME));
        let space = Mutex::new(DiskSpace::read_from(&handle));
        let (reserve, has_appended) =
            (SpaceReserve::open(&path).ok().map(Mutex::new), false.into());
        Ok(Self(Arc::new(Directory {
            path,
            handle,
            open_segment,
            sync_record,
            space,
            reserve,
            has_appended,
            allocated_segment: Mutex::new(None),
        })))
    }

    #[allow(clippy::disallowed_methods, reason = "the simulation does not reach it")]
    async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Directory) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let directory = self.0.clone();
        tokio::task::spawn_blocking(move || {
            let result = operation(&directory);
            let space = DiskSpace::read_from(&directory.handle);
            *directory.space.lock() = space;
            result
        })
        .await?
    }
}

impl Directory {
    fn get_segment_path(&self, segment: u64) -> PathBuf {
        self.path.join(format!("{segment:012}.wal"))
    }

    /// Returns false if the disk is full. Without support for allocation, it returns true.
    fn allocate_segment(&self, segment: u64, byte_count: u64) -> bool {
        let path = self.path.join(ALLOCATION_FILE_NAME);
        let allocate_file = || -> io::Result<()> {
            Ok(fallocate(File::create(&path)?, FallocateFlags::KEEP_SIZE, 0, byte_count)?)
        };
        let result = (byte_count > 0).then(allocate_file);
        let is_allocated = matches!(result, Some(Ok(())));
        *self.allocated_segment.lock() = is_allocated.then_some(segment);
        if !is_allocated {
            _ = fs::remove_file(&path);
        }
        !matches!(result, Some(Err(error)) if is_disk_full(&error))
    }

    /// Opens `segment` for writing. If it is new, it gets the space that was allocated for it.
    fn open_segment_file(&self, segment: u64) -> io::Result<File> {
        let path = self.get_segment_path(segment);
        let mut allocated_segment = self.allocated_segment.lock();
        if *allocated_segment == Some(segment) {
            fs::rename(self.path.join(ALLOCATION_FILE_NAME), &path)?;
            *allocated_segment = None;
        }
        File::options().create(true).truncate(false).write(true).open(path)
    }

    /// Returns false if the disk is full. The call can then be repeated.
    fn append_and_sync(&self, segment: u64, data: &[u8]) -> io::Result<bool> {
        let mut open_segment = self.open_segment.lock();
        let is_start = !self.has_appended.load(Relaxed);
        if let Some(previous) = open_segment.take_if(|open| open.number != segment) {
            // Replay takes zeros before a later segment for damage.
            previous.file.set_len(previous.data_length)?;
            previous.file.sync_all()?;
        }
        let open = match &mut *open_segment {
            Some(open) => open,
            empty => {
                let create_file = || self.open_segment_file(segment);
                let Some(file) = self.run_with_reserve(0, is_start, create_file)? else {
                    return Ok(false);
                };
                self.handle.sync_all()?;
                let length = file.metadata()?.len();
                empty.insert(OpenSegment {
                    number: segment,
                    file,
                    data_length: length,
                    file_length: length,
                })
            }
        };
        let write_data = || open.file.write_all_at(data, open.data_length);
        if self.run_with_reserve(data.len() as u64, is_start, write_data)?.is_none() {
            return Ok(false);
        }
        open.data_length += data.len() as u64;
        let space = *self.space.lock();
        let pressure = space.map(|it| it.compute_pressure(PADDING_BYTES as u64));
        if open.data_length > open.file_length
            && data.len() <= MAX_PADDED_APPEND_BYTES
            && pressure != Some(DiskPressure::Critical)
        {
            match open.file.write_all_at(&vec![0; PADDING_BYTES], open.data_length) {
                Err(error) if !is_disk_full(&error) => return Err(error),
                _ => open.file_length = open.data_length + PADDING_BYTES as u64,
            }
        }
        // After a failed fsync the written pages count as clean, so that error is never retried.
        open.file.sync_data()?;
        self.has_appended.store(true, Relaxed);
        if let Some((reserve, space)) = self.reserve.as_ref().zip(space) {
            reserve.lock().refill(space);
        }
        Ok(true)
    }

    /// Repeats `write` while the disk is full and the reserve has space. Returns `None` after that.
    fn run_with_reserve<T>(
        &self,
        write_bytes: u64,
        is_start: bool,
        write: impl Fn() -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        loop {
            match write() {
                Err(error) if is_disk_full(&error) => {}
                result => return result.map(Some),
            }
            let reserve = self.reserve.as_ref().zip(*self.space.lock());
            if !reserve
                .is_some_and(|(it, space)| it.lock().release_space(write_bytes, space, is_start))
            {
                return Ok(None);
            }
        }
    }
}

fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

#[async_trait]
impl Disk for FileDisk {
    async fn list_segments(&self) -> io::Result<Vec<u64>> {
        self.run_blocking(|directory| {
            let mut segments = Vec::new();
            for entry in fs::read_dir(&directory.path)? {
                let name = entry?.file_name();
                let stem = name.to_str().and_then(|name| name.strip_suffix(".wal"));
                segments.extend(stem.and_then(|stem| stem.parse::<u64>().ok()));
            }
            Ok(segments)
        })
        .await
    }

    async fn read_segment(&self, segment: u64) -> io::Result<Vec<u8>> {
        self.run_blocking(move |directory| fs::read(directory.get_segment_path(segment))).await
    }

    async fn append_and_sync(&self, segment: u64, data: Vec<u8>) -> io::Result<()> {
        let (data, mut has_waited) = (bytes::Bytes::from(data), false);
        loop {
            let data = data.clone();
            if self.run_blocking(move |directory| directory.append_and_sync(segment, &data)).await?
            {
                return Ok(());
            }
            if !std::mem::replace(&mut has_waited, true) {
                tracing::error!(path = %self.0.path.display(), "the disk is full; the log waits for space");
            }
            tokio::time::sleep(FULL_DISK_RETRY_DELAY).await;
        }
    }

    async fn rewrite_tail(&self, segment: u64, offset: u64, data: Vec<u8>) -> io::Result<()> {
        self.run_blocking(move |directory| {
            *directory.open_segment.lock() = None;
            let file = File::options().write(true).open(directory.get_segment_path(segment))?;
            file.set_len(offset + data.len() as u64)?;
            file.write_all_at(&data, offset)?;
            file.sync_all()
        })
        .await
    }

    fn get_space(&self) -> Option<DiskSpace> {
        *self.0.space.lock()
    }

    async fn allocate_segment(&self, segment: u64, byte_count: u64) -> bool {
        let allocate = move |it: &Directory| Ok(it.allocate_segment(segment, byte_count));
        self.run_blocking(allocate).await.unwrap_or(false)
    }

    async fn delete_segment(&self, segment: u64) -> io::Result<()> {
        self.run_blocking(move |directory| fs::remove_file(directory.get_segment_path(segment)))
            .await
    }

    async fn quarantine_segment(&self, segment: u64) -> io::Result<()> {
        self.run_blocking(move |directory| {
            let path = directory.get_segment_path(segment);
            fs::rename(&path, path.with_extension("corrupt"))
        })
        .await
    }

    fn read_sync_record(&self) -> Option<SyncRecord> {
        self.0.sync_record.as_ref()?.read_record()
    }

    fn write_sync_record(&self, record: SyncRecord) -> io::Result<()> {
        self.0.sync_record.as_ref().map_or(Ok(()), |file| file.write_record(record))
    }
}
