//! The copies on one store's disk, with an index in memory. Its functions may block unless
//! they say otherwise.
//!
//! A copy enters the index only after its file and directory entry are fsynced. A corrupt copy
//! stays on disk until an intact one replaces it, since its other blocks may be the last ones.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lazypage_core::limits::check_limit;
use lazypage_core::{Error, ErrorKind, Result, bail, error};
use parking_lot::{Mutex, MutexGuard};
use xxhash_rust::xxh3::xxh3_128;

use super::reserve::Reserve;
use super::stall::StallDetector;
use super::tombstones::Tombstones;
use crate::membership::Membership;
use crate::object_file::{
    MAX_HEADER_BYTES, OBJECTS_DIRECTORY, PartialCopy, decode_header, encode_header,
    encode_preamble, get_content_offset, get_object_path, hash_key, read_header_bytes,
    read_verified, read_verified_with, verify_header,
};
use crate::page_cache;
use crate::protocol::{ByteRange, CopyState, DirectoryId, MAX_BATCH_LENGTH, ObjectInfo};
use crate::{
    MAX_KEY_BYTES, MAX_OBJECT_BYTES, StoreAddress, StoreSetId, StoreStatus,
    read_directory_fingerprint,
};

const MEMBERSHIP_FILE: &str = "membership";
const CONFIGURED_STORES_FILE: &str = "configured-stores";
const ZONES_FILE: &str = "zones";
/// An empty file that exists from a start on an empty disk until the store is first ready.
const REFILLING_FILE: &str = "refilling";
const SET_ID_FILE: &str = "set-id";
const TEMPORARY_EXTENSION: &str = "tmp";
const KEY_LOCK_COUNT: usize = 1024;
/// A longer read would hold up the other requests of its connection.
const MAX_SMALL_READ_BYTES: u64 = 256 << 10;
const VERIFY_STEP_BYTES: u64 = 64 << 10;
/// Nodes and repair repeat a failed write, so one that has not failed for this long is obsolete.
const WRITE_FAULT_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct Disk {
    data_directory: PathBuf,
    pub directory_id: Option<DirectoryId>,
    pub directory_fingerprint: u64,
    pub stalls: StallDetector,
    reserve: Reserve,
    index: Mutex<Index>,
    is_refilling: AtomicBool,
    /// Serialize the changes to one key's file and index entry.
    key_locks: Vec<Mutex<()>>,
    _process_lock: File,
}

#[derive(Default)]
struct Index {
    entries: BTreeMap<String, Entry>,
    /// The files whose headers were unreadable at the start, by the hash of their key.
    unreadable_files: BTreeMap<u128, PathBuf>,
    tombstones: Tombstones,
    status: StoreStatus,
    failed_write: Option<FailedWrite>,
}

/// A fault lasts until a write of this size succeeds, since a full disk may accept smaller ones.
struct FailedWrite {
    time: Instant,
    byte_count: u64,
    message: String,
}

#[derive(Clone)]
struct Entry {
    info: ObjectInfo,
    is_corrupt: bool,
    /// `None` for a copy that was found at startup.
    write_time: Option<Instant>,
}

impl Index {
    fn insert_entry(&mut self, entry: Entry) {
        self.remove_entry(&entry.info.key);
        self.unreadable_files.remove(&hash_key(&entry.info.key));
        self.status.object_count += 1;
        self.status.stored_bytes += entry.info.size;
        self.status.corrupt_object_count += u64::from(entry.is_corrupt);
        self.entries.insert(entry.info.key.clone(), entry);
    }

    fn remove_entry(&mut self, key: &str) {
        if let Some(entry) = self.entries.remove(key) {
            self.status.object_count -= 1;
            self.status.stored_bytes -= entry.info.size;
            self.status.corrupt_object_count -= u64::from(entry.is_corrupt);
        }
    }
}

fn check_object_limits(info: &ObjectInfo) -> Result<()> {
    check_limit("the object name's length in bytes", info.key.len(), MAX_KEY_BYTES)?;
    check_limit("the object size in bytes", info.size, MAX_OBJECT_BYTES as u64)
}

impl Disk {
    /// Locks `data_directory`, creating it if necessary, and reads the header of every copy.
    pub fn open(data_directory: &Path) -> Result<Self> {
        let objects_directory = data_directory.join(OBJECTS_DIRECTORY);
        create_directory(&objects_directory)?;
        let process_lock = File::open(data_directory)?;
        process_lock
            .try_lock()
            .map_err(|cause| error!(Io, "another store is using it: {cause}"))?;
        let disk = Self {
            data_directory: data_directory.to_owned(),
            directory_id: DirectoryId::read_from(data_directory),
            directory_fingerprint: read_directory_fingerprint(&objects_directory)?,
            stalls: StallDetector::default(),
            reserve: Reserve::default(),
            index: Mutex::default(),
            is_refilling: AtomicBool::new(false),
            key_locks: (0..KEY_LOCK_COUNT).map(|_| Mutex::default()).collect(),
            _process_lock: process_lock,
        };
        // A crash may have left a rename that is visible but not durable.
        File::open(&objects_directory)?.sync_all()?;
        for directory_entry in fs::read_dir(&objects_directory)? {
            let path = directory_entry?.path();
            if path.extension().is_some_and(|extension| extension == TEMPORARY_EXTENSION) {
                fs::remove_file(&path)?;
                continue;
            }
            if let Some(info) = read_header::<ObjectInfo>(&path, MAX_HEADER_BYTES)?
                && disk.get_path(&info.key) == path
                && info.size <= MAX_OBJECT_BYTES as u64
            {
                disk.index.lock().insert_entry(Entry { info, is_corrupt: false, write_time: None });
            } else if let Some(hash) =
                path.file_name().and_then(|it| u128::from_str_radix(it.to_str()?, 16).ok())
            {
                disk.index.lock().unreadable_files.insert(hash, path);
            }
        }
        disk.index.lock().status.repair_epoch = rand::random::<u32>().into();
        disk.detect_refill();
        Ok(disk)
    }

    fn detect_refill(&self) {
        let path = self.data_directory.join(REFILLING_FILE);
        let is_empty = self.index.lock().entries.is_empty()
            || !self.data_directory.join(MEMBERSHIP_FILE).exists();
        // A disk that refuses this file also refuses objects, and so is empty at the next start.
        if is_empty && let Err(error) = self.replace_file(&path, &[]) {
            tracing::warn!(%error, "cannot record the start of the refill");
        }
        self.is_refilling.store(is_empty || path.exists(), Relaxed);
    }

    /// Whether the store has not been ready since it started on an empty disk. It never blocks.
    pub fn is_refilling(&self) -> bool {
        self.is_refilling.load(Relaxed)
    }

    pub fn finish_refill(&self) -> Result<()> {
        self.is_refilling.store(false, Relaxed);
        Ok(fs::remove_file(self.data_directory.join(REFILLING_FILE))?)
    }

    fn replace_file(&self, path: &Path, parts: &[&[u8]]) -> Result<()> {
        let _operation = self.stalls.register_write(parts.iter().map(|it| it.len() as u64).sum());
        replace_file(path, parts)
    }

    fn get_path(&self, key: &str) -> PathBuf {
        get_object_path(&self.data_directory, key)
    }

    fn lock_key(&self, key: &str) -> MutexGuard<'_, ()> {
        self.lock_key_hash(hash_key(key))
    }

    fn lock_key_hash(&self, hash: u128) -> MutexGuard<'_, ()> {
        self.key_locks[hash as usize % KEY_LOCK_COUNT].lock()
    }

    /// Lists the key hashes of the files whose headers are unreadable.
    pub fn list_unreadable_files(&self) -> Vec<u128> {
        self.index.lock().unreadable_files.keys().copied().collect()
    }

    /// Deletes the file of `hash`, unless an intact copy has replaced it.
    pub fn delete_unreadable_file(&self, hash: u128) -> Result<()> {
        let _key_guard = self.lock_key_hash(hash);
        let path = self.index.lock().unreadable_files.remove(&hash);
        Ok(path.map_or(Ok(()), fs::remove_file)?)
    }

    fn get_entry(&self, key: &str) -> Option<Entry> {
        self.index.lock().entries.get(key).cloned()
    }

    pub fn get_status(&self) -> StoreStatus {
        let index = self.index.lock();
        let failed_write =
            index.failed_write.as_ref().filter(|it| it.time.elapsed() < WRITE_FAULT_TIMEOUT);
        StoreStatus {
            write_fault: failed_write.map(|it| it.message.clone()),
            ..index.status.clone()
        }
    }

    /// Stores a copy durably. Returns `false` if the key has other content.
    pub fn write_object(&self, info: ObjectInfo, content: &[u8], is_repair: bool) -> Result<bool> {
        check_object_limits(&info)?;
        if content.len() as u64 != info.size || xxh3_128(content) != info.checksum {
            bail!(Corrupt, "the content of {} does not match its checksum", info.key);
        }
        let _key_guard = self.lock_key(&info.key);
        match self.get_copy_state(&info) {
            CopyState::Deleted => {
                bail!(InvalidArgument, "this put of {} has been deleted", info.key)
            }
            CopyState::Conflicting => return Ok(false),
            CopyState::Present if is_repair => return Ok(true),
            // A client's put replaces an equal copy, whose put id may have a tombstone elsewhere.
            CopyState::Present | CopyState::Missing => {}
        }
        let preamble = encode_preamble(&info, content);
        self.write_file(info, &[&preamble, content], false).map(|()| true)
    }

    /// Returns the intact blocks of the copy of `key`, if there is one.
    pub fn read_partial_copy(&self, key: &str) -> Result<Option<(ObjectInfo, PartialCopy)>> {
        let _key_guard = self.lock_key(key);
        self.read_locked_partial_copy(key)
    }

    fn read_locked_partial_copy(&self, key: &str) -> Result<Option<(ObjectInfo, PartialCopy)>> {
        let Some(Entry { info, .. }) = self.get_entry(key) else { return Ok(None) };
        let _operation = self.stalls.register_read(info.size);
        let file = match File::open(self.get_path(key)) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => None,
            file => Some(file?),
        };
        let copy = PartialCopy::read_blocks(file.as_ref(), &info);
        Ok(Some((info, copy)))
    }

    /// Durably adds the blocks of `content` that are not in `lost_blocks` to the copy of `info`, which it
    /// creates if necessary. Returns `false` if the key has other content.
    pub fn merge_blocks(
        &self,
        info: ObjectInfo,
        content: &[u8],
        lost_blocks: &BTreeSet<u64>,
    ) -> Result<bool> {
        check_object_limits(&info)?;
        let _key_guard = self.lock_key(&info.key);
        match self.get_copy_state(&info) {
            CopyState::Deleted => {
                bail!(InvalidArgument, "this put of {} has been deleted", info.key)
            }
            CopyState::Conflicting => return Ok(false),
            CopyState::Present | CopyState::Missing => {}
        }
        let (info, mut copy) = (self.read_locked_partial_copy(&info.key)?)
            .unwrap_or_else(|| (info.clone(), PartialCopy::read_blocks(None, &info)));
        if content.len() != copy.content.len() {
            bail!(InvalidArgument, "{} has {} bytes, not {}", info.key, info.size, content.len());
        }
        if copy.merge_blocks(content, lost_blocks) || self.get_entry(&info.key).is_none() {
            let (preamble, is_corrupt) =
                (copy.encode_preamble(&info), !copy.lost_blocks.is_empty());
            if !is_corrupt && xxh3_128(&copy.content) != info.checksum {
                bail!(Corrupt, "the content of {} does not match its checksum", info.key);
            }
            self.write_file(info, &[&preamble, &copy.content], is_corrupt)?;
        }
        Ok(true)
    }

    /// Replaces the file of `info` with `parts`. The caller holds the lock of its key.
    fn write_file(&self, info: ObjectInfo, parts: &[&[u8]], is_corrupt: bool) -> Result<()> {
        let result = self
            .reserve
            .admit_put(&self.data_directory, &info)
            .and_then(|_admission| self.replace_file(&self.get_path(&info.key), parts));
        let (mut index, time, byte_count) = (self.index.lock(), Instant::now(), info.size);
        if let Err(error) = result {
            let message = error.message.clone();
            if index.failed_write.replace(FailedWrite { time, byte_count, message }).is_none() {
                tracing::error!(%error, "cannot store an object");
            }
            return Err(error);
        }
        index.failed_write.take_if(|failed| failed.byte_count <= byte_count);
        index.insert_entry(Entry { info, is_corrupt, write_time: Some(time) });
        Ok(())
    }

    /// Returns `None` if there is no copy.
    pub fn read_object(&self, key: &str, range: &ByteRange) -> Result<Option<(ObjectInfo, Bytes)>> {
        self.inspect_file(key, |file, info| {
            page_cache::disable_read_ahead(file);
            read_verified(file, info, range.resolve_range(info.size))
        })
    }

    /// Returns a small range of an intact copy if it is in the kernel's page cache. It never blocks.
    pub fn try_read_object(&self, key: &str, range: &ByteRange) -> Option<(ObjectInfo, Bytes)> {
        let Entry { info, .. } = self.get_entry(key)?;
        let range = range.resolve_range(info.size);
        if range.end - range.start > MAX_SMALL_READ_BYTES {
            return None;
        }
        let file = page_cache::open_cached(&self.get_path(key)).ok()?;
        page_cache::disable_read_ahead(&file);
        let read_file = |range| Ok(page_cache::read_cached(&file, range)?);
        read_verified_with(read_file, &info, range).ok().map(|content| (info, content))
    }

    /// Verifies a whole copy, if there is one.
    pub fn verify_object(&self, key: &str) -> Result<()> {
        let verify_file = |file: &File, info: &ObjectInfo| {
            verify_header(file, info)?;
            (0..info.size).step_by(VERIFY_STEP_BYTES as usize).try_for_each(|start| {
                read_verified(file, info, start..info.size.min(start + VERIFY_STEP_BYTES)).map(drop)
            })
        };
        self.inspect_file(key, verify_file).map(drop)
    }

    /// Verifies that the file of a copy, if there is one, can be opened and has its full length.
    pub fn verify_length(&self, key: &str) -> Result<()> {
        let verify_file = |file: &File, info: &ObjectInfo| {
            let expected = get_content_offset(info) + info.size;
            match file.metadata().map(|metadata| metadata.len()) {
                Ok(length) if length >= expected => Ok(()),
                actual => bail!(Corrupt, "the file of {key} has length {actual:?}, not {expected}"),
            }
        };
        self.inspect_file(key, verify_file).map(drop)
    }

    /// Applies `read_file` to the copy of `key`, and marks the copy if it turns out to be corrupt.
    fn inspect_file<T>(
        &self,
        key: &str,
        read_file: impl Fn(&File, &ObjectInfo) -> Result<T>,
    ) -> Result<Option<(ObjectInfo, T)>> {
        let try_read = || {
            let Some(Entry { info, .. }) = self.get_entry(key) else { return Ok(None) };
            let _operation = self.stalls.register_read(info.size);
            let file =
                File::open(self.get_path(key)).map_err(|cause| match cause.raw_os_error() {
                    // These say nothing about the file.
                    Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM) => Error::from(cause),
                    _ => error!(Corrupt, "cannot open the file of {key}: {cause}"),
                })?;
            read_file(&file, &info).map(|value| Some((info, value)))
        };
        try_read().or_else(|_: Error| {
            // Only under the lock is a failure not a race with a replacement or a delete.
            let _key_guard = self.lock_key(key);
            try_read().inspect_err(|error| self.mark_corrupt(key, error))
        })
    }

    fn mark_corrupt(&self, key: &str, error: &Error) {
        if let Some(entry) = self.get_entry(key).filter(|entry| !entry.is_corrupt)
            && error.kind == ErrorKind::Corrupt
        {
            tracing::error!(%error, "a stored copy is corrupt");
            metrics::counter!("lazypage_store_corruptions_total").increment(1);
            let mut index = self.index.lock();
            index.insert_entry(Entry { is_corrupt: true, ..entry });
            index.status.repair_epoch += 1;
        }
    }

    /// Changes the repair epoch, which starts a repair round on the other stores.
    pub fn request_repair_round(&self) {
        self.index.lock().status.repair_epoch += 1;
    }

    /// Compares the local copy with `info`, by the index alone.
    pub fn get_copy_state(&self, info: &ObjectInfo) -> CopyState {
        let index = self.index.lock();
        match index.entries.get(&info.key) {
            _ if index.tombstones.contains_id(info.put_id) => CopyState::Deleted,
            Some(entry) if entry.info.checksum != info.checksum => CopyState::Conflicting,
            Some(entry) if !entry.is_corrupt => CopyState::Present,
            _ => CopyState::Missing,
        }
    }

    /// Returns one page of the copies whose key starts with `prefix` and is greater than `after`.
    pub fn list_objects(&self, prefix: &str, after: &str) -> Vec<ObjectInfo> {
        let start = if after < prefix { Bound::Included(prefix) } else { Bound::Excluded(after) };
        let index = self.index.lock();
        let entries = index.entries.range::<str, _>((start, Bound::Unbounded));
        let entries = entries.take_while(|(key, _)| key.starts_with(prefix)).take(MAX_BATCH_LENGTH);
        entries.map(|(_, entry)| entry.info.clone()).collect()
    }

    /// Returns when the copy of `key` was written, if this process wrote it.
    pub fn get_write_time(&self, key: &str) -> Option<Instant> {
        self.index.lock().entries.get(key).and_then(|entry| entry.write_time)
    }

    /// Deletes the copy of `key`, if `put_id` is `None` or matches, and records a tombstone.
    pub fn delete_object(&self, key: &str, put_id: Option<u128>) -> Result<()> {
        self.delete_unreadable_file(hash_key(key))?;
        self.remove_file(key, put_id, true)
    }

    /// Removes a copy that three other stores hold. The object itself continues to exist.
    pub fn remove_surplus_copy(&self, info: &ObjectInfo) -> Result<()> {
        self.remove_file(&info.key, Some(info.put_id), false)
    }

    fn remove_file(&self, key: &str, put_id: Option<u128>, add_tombstone: bool) -> Result<()> {
        let _key_guard = self.lock_key(key);
        let is_selected = |entry: &Entry| put_id.is_none_or(|put_id| put_id == entry.info.put_id);
        let Some(entry) = self.get_entry(key).filter(is_selected) else { return Ok(()) };
        let mut index = self.index.lock();
        index.remove_entry(key);
        if add_tombstone {
            index.tombstones.insert_id(entry.info.put_id);
            index.tombstones.insert_id(hash_key(key));
        }
        drop(index);
        let _operation = self.stalls.register_read(entry.info.size);
        match fs::remove_file(self.get_path(key)) {
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => Err(cause.into()),
            _ => Ok(()),
        }
    }

    fn read_optional_file<T: serde::de::DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let path = self.data_directory.join(name);
        if path.exists() { read_header(&path, u64::MAX) } else { Ok(None) }
    }

    pub fn read_set_id(&self) -> Result<Option<StoreSetId>> {
        self.read_optional_file(SET_ID_FILE)
    }

    pub fn write_set_id(&self, set_id: StoreSetId) -> Result<()> {
        self.replace_file(&self.data_directory.join(SET_ID_FILE), &[&encode_header(&set_id)])
    }

    /// If all `configured_stores` have other addresses than at the last start, this may be a copy of
    /// a running set. It must then not reach the members that its configuration omits.
    /// If `own_entry` has a new address, the result announces it.
    pub fn read_membership(
        &self,
        own_entry: &StoreAddress,
        configured_stores: &[StoreAddress],
    ) -> Result<Membership> {
        let mut membership = Membership {
            members: self.read_optional_file(MEMBERSHIP_FILE)?.unwrap_or_default(),
            zones: self.read_optional_file(ZONES_FILE)?.unwrap_or_default(),
        };
        let mut addresses = Vec::from_iter(configured_stores.iter().map(|it| it.address.clone()));
        // The store's own address is saved first.
        addresses.sort_by_key(|address| *address != own_entry.address);
        let previous: Option<Vec<String>> = self.read_optional_file(CONFIGURED_STORES_FILE)?;
        let is_previous = |address: &String| match &previous {
            Some(previous) => previous.contains(address),
            // An earlier release kept only the membership.
            None => {
                membership.members.is_empty()
                    || membership.members.values().any(|it| it.address == *address)
            }
        };
        if !is_previous(&own_entry.address)
            || previous.as_ref().is_some_and(|previous| previous.first() != addresses.first())
        {
            if !addresses.iter().any(is_previous) {
                membership.replace_addresses(configured_stores);
            } else if let Some(member) = membership.members.get_mut(&own_entry.name) {
                member.replace_address(own_entry.address.clone());
            }
            self.write_membership(&membership)?;
        }
        let path = self.data_directory.join(CONFIGURED_STORES_FILE);
        // A store with a full disk still serves reads.
        if previous.as_ref() != Some(&addresses)
            && let Err(error) = self.replace_file(&path, &[&encode_header(&addresses)])
        {
            tracing::warn!(%error, "cannot save the configured addresses");
        }
        Ok(membership)
    }

    pub fn write_membership(&self, membership: &Membership) -> Result<()> {
        let Membership { members, zones } = membership;
        if !zones.is_empty() {
            self.replace_file(&self.data_directory.join(ZONES_FILE), &[&encode_header(zones)])?;
        }
        self.replace_file(&self.data_directory.join(MEMBERSHIP_FILE), &[&encode_header(members)])
    }
}

/// Returns `None` for a corrupt or unreadable file, which the other stores will replace.
fn read_header<T: serde::de::DeserializeOwned>(path: &Path, max_length: u64) -> Result<Option<T>> {
    let read_result = File::open(path).and_then(|file| read_header_bytes(&file, max_length));
    match read_result.map_err(Error::from).and_then(|bytes| decode_header(&bytes)) {
        Ok(header) => Ok(Some(header)),
        Err(error) if error.kind == ErrorKind::UnsupportedVersion => {
            bail!(UnsupportedVersion, "{}: {}", path.display(), error.message)
        }
        Err(error) => {
            tracing::error!(path = %path.display(), %error, "ignoring a corrupt file");
            Ok(None)
        }
    }
}

/// Creates `path` and its missing ancestors durably.
fn create_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent().filter(|_| !path.exists()) else { return Ok(()) };
    create_directory(parent)?;
    fs::create_dir_all(&path)?;
    File::open(parent)?.sync_all()
}

/// Replaces `path` atomically and durably. The caller excludes other writers of `path`.
fn replace_file(path: &Path, parts: &[&[u8]]) -> Result<()> {
    let temporary_path = path.with_extension(TEMPORARY_EXTENSION);
    let directory = path.parent().unwrap_or(path);
    let write_file = || {
        // The disk may have been replaced while the store was running.
        create_directory(directory)?;
        let mut file = File::create(&temporary_path)?;
        parts.iter().try_for_each(|part| file.write_all(part))?;
        file.sync_all()?;
        fs::rename(&temporary_path, path)?;
        File::open(directory)?.sync_all()
    };
    write_file().map_err(|cause| {
        let _ = fs::remove_file(&temporary_path);
        error!(Io, "cannot write {}: {cause}", path.display())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn object_above_the_size_limit_is_neither_indexed_nor_written() {
        let directory = tempfile::tempdir().unwrap();
        let info = ObjectInfo { size: MAX_OBJECT_BYTES as u64 + 1, ..Default::default() };
        let path = Disk::open(directory.path()).unwrap().get_path(&info.key);
        fs::write(path, encode_header(&info)).unwrap();
        let disk = Disk::open(directory.path()).unwrap();
        assert_eq!(disk.get_copy_state(&info), CopyState::Missing);
        assert_eq!(disk.write_object(info, &[], false).unwrap_err().kind, ErrorKind::LimitExceeded);
    }
}
