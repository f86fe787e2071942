//! The messages of the store service: a version byte, a tagged value, and a raw payload.
//!
//! The value of a request is (set id, [`Request`]), and that of a reply (set id, store name, [`Reply`]).

use std::collections::BTreeSet;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use lazypage_core::format::{Input, append_value};
use lazypage_core::{Error, ErrorKind, Result, bail};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::membership::Membership;

const PROTOCOL_VERSION: u8 = 4;

/// The largest object.
pub const MAX_OBJECT_BYTES: usize = 250 << 20;
/// The longest object name.
pub const MAX_KEY_BYTES: usize = 1024;
/// The most objects in one page of a listing, or in one check or delete request.
pub(crate) const MAX_BATCH_LENGTH: usize = 1000;
/// An empty store lists the others' objects no sooner than this after its start. So it sees each
/// put that its previous disk has confirmed, if that put took less time.
pub(crate) const REFILL_DELAY: Duration = Duration::from_secs(1);

/// Describes one stored copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ObjectInfo {
    pub key: String,
    /// Random for each put. A tombstone names it, and so never affects a later put of `key`.
    pub put_id: u128,
    pub size: u64,
    /// XXH3-128 of the content, computed by the writer.
    pub checksum: u128,
    pub creation_unix_ms: i64,
}

/// The bytes of an object that a read asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ByteRange {
    /// Clamped to the object's size.
    Bounded(Range<u64>),
    /// The last bytes, up to this count.
    Suffix(u64),
}

impl ByteRange {
    pub fn resolve_range(&self, size: u64) -> Range<u64> {
        match self {
            Self::Bounded(range) => range.start.min(size)..range.end.max(range.start).min(size),
            Self::Suffix(length) => size.saturating_sub(*length)..size,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Merges the sender's view. Reply: `Status`.
    Gossip(Membership),
    /// The payload is the content. A repair never replaces an intact copy. Reply: `Stored`.
    Put { info: ObjectInfo, is_repair: bool },
    /// Reply: `Content` or `Absent`.
    Get { key: String, range: ByteRange },
    /// Reply: `Listing`, with the keys that start with `prefix` and are greater than `after`.
    List { prefix: String, after: String },
    /// Reply: `Deleted`.
    Delete { keys: Vec<String> },
    /// Opens each copy, and with `verify_content` reads it in full. It fails unless the store is
    /// in `expected_zone`. Reply: `CopyStates`.
    Check { objects: Vec<ObjectInfo>, verify_content: bool, expected_zone: Option<String> },
    /// The payload is the content of a damaged copy, with zeros in `lost_blocks`, and has the XXH3-128
    /// `checksum`. The store adds the other blocks to its own copy. Reply: `Stored` or `Conflict`.
    MergeBlocks { info: ObjectInfo, lost_blocks: BTreeSet<u64>, checksum: u128 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Reply {
    Status {
        status: StoreStatus,
        membership: Membership,
        dead_timeout: Duration,
        directory: Option<DirectoryId>,
        directory_fingerprint: u64,
    },
    /// The copy is durable, in `zone`.
    Stored {
        zone: Option<String>,
    },
    /// The key already has other content.
    Conflict,
    /// The payload is the requested range.
    Content(ObjectInfo),
    Absent,
    Listing(Vec<ObjectInfo>),
    Deleted,
    CopyStates(Vec<CopyState>),
    Failed(lazypage_core::Error),
}

/// Identifies a store's data directory to the processes on its machine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DirectoryId {
    pub path: String,
    pub device: u64,
    pub inode: u64,
}

impl DirectoryId {
    pub(crate) fn read_from(path: &Path) -> Option<Self> {
        let (path, metadata) = (std::path::absolute(path).ok()?, path.metadata().ok()?);
        Some(Self { path: path.to_str()?.into(), device: metadata.dev(), inode: metadata.ino() })
    }
}

/// What a store has of an object that another store holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum CopyState {
    /// A durable copy with the same content, not known to be corrupt.
    Present,
    /// No copy, or a corrupt one.
    Missing,
    /// A client has deleted this put.
    Deleted,
    /// The key has other content.
    Conflicting,
}

/// What a store reports about itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreStatus {
    /// The copies on its disk.
    pub object_count: u64,
    /// Their total size.
    pub stored_bytes: u64,
    /// Copies that have failed verification and are not yet replaced.
    pub corrupt_object_count: u64,
    /// Its objects that the last repair round could not confirm on all of their placements.
    /// `None` until a round has finished that began after the last change of the membership, or
    /// of a store's reachability or `repair_epoch`.
    pub unconfirmed_object_count: Option<u64>,
    /// Changes when the store restarts, loses a copy or still lacks copies after its start. That starts
    /// a repair round on the others.
    pub repair_epoch: u64,
    /// Why it cannot store objects, for example on a full disk.
    pub write_fault: Option<String>,
    /// Those of the unconfirmed objects that the round found in no other zone, or, if the store has
    /// no zone, on no other store.
    pub unprotected_object_count: Option<u64>,
}

pub(crate) fn encode_message<'a>(
    message: &impl Serialize,
    payload: impl IntoIterator<Item = &'a Bytes> + Clone,
) -> Bytes {
    let mut output = vec![PROTOCOL_VERSION];
    append_value(&mut output, message);
    output.reserve_exact(payload.clone().into_iter().map(Bytes::len).sum());
    payload.into_iter().for_each(|part| output.extend_from_slice(part));
    output.into()
}

/// Returns the message and its payload.
pub(crate) fn decode_message<T: DeserializeOwned>(input: &Bytes) -> Result<(T, Bytes)> {
    let Some((&PROTOCOL_VERSION, mut payload)) = input.split_first() else {
        let version = input.first();
        bail!(UnsupportedVersion, "store message version {version:?} is not {PROTOCOL_VERSION}");
    };
    let message = Input::Message.take_value(&mut payload).map_err(|cause| {
        Error::from_decode_error(ErrorKind::InvalidArgument, "a store message", cause)
    })?;
    Ok((message, input.slice_ref(payload)))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    proptest! {
        #[test]
        fn message_round_trips_and_mutations_do_not_panic(
            key: String, put_id: u128, payload: Vec<u8>, position: Index, value: u8,
        ) {
            let request = Request::Put { info: ObjectInfo { key, put_id, ..Default::default() }, is_repair: true };
            let payload = Bytes::from(payload);
            let encoded = encode_message(&request, [&payload]);
            prop_assert_eq!(decode_message(&encoded), Ok((request, payload.clone())));

            let mut mutated = encoded.to_vec();
            *position.get_mut(&mut mutated) = value;
            for input in [Bytes::from(mutated), payload] {
                let is_accepted = decode_message::<Request>(&input).is_ok() | decode_message::<Reply>(&input).is_ok();
                prop_assert!(!is_accepted || input[0] == PROTOCOL_VERSION);
            }
        }
    }
}
