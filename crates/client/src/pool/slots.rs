//! The directories of pooled replicas.
//!
//! A shared directory is itself the first *slot*, and has the others as `process-1`, `process-2` and so
//! on. Each slot is an ordinary replica. One file in it names the owner of its writes, and a marker file
//! says that its outbox may need an upload.

use std::{
    fs,
    path::{Path, PathBuf},
};

use lazypage_core::{Digest, Result, error};

use crate::Replica;

const MAX_SLOT_COUNT: usize = 1024;
const SLOT_PREFIX: &str = "process-";
const MARKER_NAME: &str = "lazypage-upload";
/// A longer name could exceed the limit of a file system.
const MAX_PLAIN_NAME_BYTES: usize = 128;

/// Where a [`ReplicaPool`](super::ReplicaPool) stores a replica.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReplicaLocation {
    /// This directory. It is `ReplicaLocked` while another process has it open.
    Exclusive(PathBuf),
    /// This directory, or a subdirectory while other processes have it open, or it has the writes of a
    /// token with another device or other rights. The pool uploads the outboxes that any process has
    /// left there.
    Shared(PathBuf),
    /// A shared directory for each volume, in this one. The pool also uploads the outboxes of the volumes
    /// that it has not opened. All of them must belong to one cluster.
    Root(PathBuf),
}

/// Returns a file name that no other volume has, also where names ignore case.
fn encode_volume_name(volume: &str) -> String {
    let is_plain = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
    match volume.len() <= MAX_PLAIN_NAME_BYTES && volume.bytes().all(is_plain) {
        true => format!("volume-{volume}"),
        false => {
            format!("hash-{:032x}", u128::from_be_bytes(Digest::hash_bytes(volume.as_bytes()).0))
        }
    }
}

/// Returns the slots of `directory` in the order in which an opener tries them: `previous`, those that
/// may have writes to upload, and then all. So a process's later writes follow the queued ones.
pub(super) fn iterate_candidate_slots(
    directory: &Path,
    previous: Option<&Path>,
) -> impl Iterator<Item = PathBuf> {
    let mut preferred = Vec::from_iter(previous.map(Path::to_owned));
    preferred.extend(list_marked_slots(directory));
    let subdirectories =
        (1..MAX_SLOT_COUNT).map(|index| directory.join(format!("{SLOT_PREFIX}{index}")));
    let mut visited = std::collections::BTreeSet::new();
    let slots = preferred.into_iter().chain([directory.to_owned()]).chain(subdirectories);
    slots.filter(move |slot| visited.insert(slot.clone()))
}

impl ReplicaLocation {
    pub(super) fn get_path(&self) -> &Path {
        let (Self::Exclusive(path) | Self::Shared(path) | Self::Root(path)) = self;
        path
    }

    pub(super) fn is_shared(&self) -> bool {
        !matches!(self, Self::Exclusive(_))
    }

    /// The working directory may change before the replica opens again.
    pub(super) fn into_absolute(mut self) -> Result<Self> {
        let (Self::Exclusive(path) | Self::Shared(path) | Self::Root(path)) = &mut self;
        *path = crate::file_store::resolve_directory(path)?;
        Ok(self)
    }

    /// Returns the first slot of `volume`.
    pub(super) fn get_directory(&self, volume: &str) -> PathBuf {
        match self {
            Self::Root(root) => root.join(encode_volume_name(volume)),
            Self::Exclusive(directory) | Self::Shared(directory) => directory.clone(),
        }
    }

    /// Returns the directories of its volumes.
    pub(super) fn list_directories(&self) -> Vec<PathBuf> {
        let Self::Root(root) = self else { return vec![self.get_path().to_owned()] };
        fs::read_dir(root).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
    }
}

/// Returns the slots of `directory` that have a marker.
pub(super) fn list_marked_slots(directory: &Path) -> Vec<PathBuf> {
    let is_slot =
        |entry: &fs::DirEntry| entry.file_name().to_string_lossy().starts_with(SLOT_PREFIX);
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let slots = entries.filter(is_slot).map(|entry| entry.path());
    slots.chain([directory.to_owned()]).filter(|slot| slot.join(MARKER_NAME).exists()).collect()
}

/// Marks the locked `slot`. The marker needs no fsync: without it, the slot's next sync uploads.
pub(super) fn mark_slot(slot: &Path) -> Result<()> {
    fs::write(slot.join(MARKER_NAME), []).map_err(|cause| error!(Io, "{}: {cause}", slot.display()))
}

/// Removes the marker of `slot` if `replica`, which is about to close, has no write to upload.
pub(super) fn unmark_if_uploaded(slot: &Path, replica: &Replica) {
    if replica.is_last_handle() && !has_undecided_write(replica) {
        unmark_slot(slot);
    }
}

pub(super) fn unmark_slot(slot: &Path) {
    // A marker that stays only causes one more look at the slot.
    let _ = fs::remove_file(slot.join(MARKER_NAME));
}

pub(super) fn has_undecided_write(replica: &Replica) -> bool {
    replica.engine.lock_current().state.iterate_undecided_entries().next().is_some()
}

pub(super) fn has_write(replica: &Replica) -> bool {
    replica.engine.lock_current().state.iterate_entries().next().is_some()
}
