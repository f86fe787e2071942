//! The sync record, which names the last synced frame of the write-ahead log.
//!
//! It is kept in the machine's memory, so it survives a process but not a reboot, and a restore of the
//! disk does not change it. It is written after each fsync, before anything is acknowledged. A log
//! that ends at the record has therefore lost nothing that the previous process acknowledged.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, SystemTime};

const SHARED_MEMORY_DIRECTORY: &str = "/dev/shm";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// An older record is deleted. A running node writes its record at least every 2 s.
const MAX_RECORD_AGE: Duration = Duration::from_secs(24 * 3600);
const RECORD_BYTES: usize = 16;

/// Identifies the content of a log segment up to the end of a frame. A segment's first frame has the
/// node id, the cluster id, and each group's vote and incarnations, so the record covers those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SyncRecord {
    segment: u64,
    frame_count: u32,
    /// The CRC-32C of the headers of all frames so far. A header has its frame's length and checksum.
    checksum: u32,
}

impl SyncRecord {
    /// Returns the record after a further frame with `frame_header`, which is in `segment`.
    pub(crate) fn add_frame(self, segment: u64, frame_header: &[u8]) -> Self {
        let previous = if segment == self.segment { self } else { Self::default() };
        Self {
            segment,
            frame_count: previous.frame_count.wrapping_add(1),
            checksum: crc32c::crc32c_append(previous.checksum, frame_header),
        }
    }

    fn encode_bytes(self) -> [u8; RECORD_BYTES] {
        let low_half = u64::from(self.frame_count) << 32 | u64::from(self.checksum);
        (u128::from(self.segment) << 64 | u128::from(low_half)).to_le_bytes()
    }

    fn decode_bytes(bytes: [u8; RECORD_BYTES]) -> Self {
        let value = u128::from_le_bytes(bytes);
        let (segment, frame_count) = ((value >> 64) as u64, (value >> 32) as u32);
        Self { segment, frame_count, checksum: value as u32 }
    }
}

/// The file `/dev/shm/lazypage-UID/BOOT_ID-DEVICE-INODE`, which is named after a log's directory.
pub(crate) struct SyncRecordFile(File);

impl SyncRecordFile {
    /// Fails on a system without `/dev/shm` or `/proc`, and if another user can write the file.
    pub fn open(log_directory: &File) -> io::Result<Self> {
        let (log_metadata, user_id) =
            (log_directory.metadata()?, fs::metadata("/proc/self")?.uid());
        let directory = Path::new(SHARED_MEMORY_DIRECTORY).join(format!("lazypage-{user_id}"));
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        let metadata = fs::symlink_metadata(&directory)?;
        if !metadata.is_dir() || metadata.uid() != user_id || metadata.mode() & 0o022 != 0 {
            return Err(io::Error::other(format!("other users can write {}", directory.display())));
        }
        let boot_id = fs::read_to_string(BOOT_ID_PATH)?;
        let name = format!("{}-{}-{}", boot_id.trim(), log_metadata.dev(), log_metadata.ino());
        let mut options = File::options();
        options.create(true).truncate(false).read(true).write(true);
        let file = Self(options.open(directory.join(name))?);
        // This allocates the file's page, so that later writes succeed when the file system is full.
        file.write_record(file.read_record().unwrap_or_default())?;
        delete_old_records(&directory, file.0.metadata()?.modified()?)?;
        Ok(file)
    }

    pub fn read_record(&self) -> Option<SyncRecord> {
        let mut bytes = [0; RECORD_BYTES];
        self.0.read_exact_at(&mut bytes, 0).ok().map(|()| SyncRecord::decode_bytes(bytes))
    }

    pub fn write_record(&self, record: SyncRecord) -> io::Result<()> {
        self.0.write_all_at(&record.encode_bytes(), 0)
    }
}

/// Frees the records of deleted logs. A log without its record only needs a full recovery.
///
/// `now` is a file's modification time too. The clock of a process can differ from that of the file
/// system, and a running node does not create its deleted record again.
fn delete_old_records(directory: &Path, now: SystemTime) -> io::Result<()> {
    for entry in fs::read_dir(directory)?.flatten() {
        let write_time = entry.metadata().and_then(|metadata| metadata.modified());
        if write_time
            .is_ok_and(|time| now.duration_since(time).is_ok_and(|age| age > MAX_RECORD_AGE))
        {
            // Another node of this machine may have deleted it.
            let _ = fs::remove_file(entry.path());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn age_of_a_record_does_not_depend_on_the_process_clock() {
        let (directory, now) =
            (tempfile::tempdir().unwrap(), SystemTime::UNIX_EPOCH + 9 * MAX_RECORD_AGE);
        let records = [("old", now - 2 * MAX_RECORD_AGE, false), ("current", now, true)];
        for (name, write_time, _) in records {
            File::create(directory.path().join(name)).unwrap().set_modified(write_time).unwrap();
        }
        delete_old_records(directory.path(), now).unwrap();
        for (name, _, is_kept) in records {
            assert_eq!(directory.path().join(name).exists(), is_kept, "record {name}");
        }
    }
}
