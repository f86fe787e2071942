//! Names of objects and byte ranges within them. A name is never reused, so a range is immutable.

use std::fmt;

use lazypage_core::format::Required;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

/// The name of an object that holds layers. Orders by shard, then term, then sequence.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId {
    pub shard: u32,
    pub term: u64,
    pub sequence: u64,
}

impl ObjectId {
    /// Returns the prefix under which all layer objects of `shard` are listed.
    pub fn get_shard_prefix(shard: u32) -> Path {
        Path::from(format!("layers/{shard:08x}"))
    }

    /// Returns the object's path in object storage.
    pub fn to_path(self) -> Path {
        Path::from(self.to_string())
    }

    /// Parses the result of [`ObjectId::to_path`]. Returns `None` for any other path.
    pub fn from_path(path: &Path) -> Option<Self> {
        let (shard, name) = path.as_ref().strip_prefix("layers/")?.split_once('/')?;
        let (term, sequence) = name.split_once('-')?;
        let id = Self {
            shard: u32::from_str_radix(shard, 16).ok()?,
            term: u64::from_str_radix(term, 16).ok()?,
            sequence: u64::from_str_radix(sequence, 16).ok()?,
        };
        (id.to_path() == *path).then_some(id)
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "layers/{:08x}/{:016x}-{:016x}", self.shard, self.term, self.sequence)
    }
}

/// Allocates a name that was never used before for each object that a writer creates.
pub trait ObjectNamer: Send + Sync {
    /// Returns the name of the next object.
    fn allocate_object_id(&self) -> ObjectId;
}

impl<F: Fn() -> ObjectId + Send + Sync> ObjectNamer for F {
    fn allocate_object_id(&self) -> ObjectId {
        self()
    }
}

/// The XXH3-128 of a whole object. It is all zeros for an object of release 0.3.0 or earlier.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ContentHash(pub(crate) [u8; 16]);

/// An object with its content. After a restore of the whole cluster, one name can have other content.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StoredObject {
    pub id: ObjectId,
    pub length: u64,
    pub content_hash: ContentHash,
}

impl StoredObject {
    /// Describes the object `id` that has `content`.
    pub fn from_content(id: ObjectId, content: &[u8]) -> Self {
        let content_hash = ContentHash(xxhash_rust::xxh3::xxh3_128(content).to_be_bytes());
        Self { id, length: content.len() as u64, content_hash }
    }

    /// Fails unless `content` has the object's length, and its hash if it has one.
    pub fn verify_content(self, content: &[u8]) -> crate::Result<()> {
        let mut actual = Self::from_content(self.id, content);
        if self.content_hash == ContentHash::default() {
            actual.content_hash = self.content_hash;
        }
        let describe_mismatch = || format!("the content of {} does not match its hash", self.id);
        (actual == self)
            .then_some(())
            .ok_or_else(|| crate::LayerError::corrupt(describe_mismatch()))
    }

    /// Returns the object's name in a backup, which differs for each content of [`Self::id`].
    pub fn to_backup_name(self) -> String {
        format!("{}-{:x}-{:032x}", self.id, self.length, u128::from_be_bytes(self.content_hash.0))
    }

    /// Parses the result of [`Self::to_backup_name`]. Returns `None` for any other name.
    pub fn from_backup_name(name: &str) -> Option<Self> {
        let (prefix, hash) = name.rsplit_once('-')?;
        let (id, length) = prefix.rsplit_once('-')?;
        let object = Self {
            id: ObjectId::from_path(&id.into())?,
            length: u64::from_str_radix(length, 16).ok()?,
            content_hash: ContentHash(u128::from_str_radix(hash, 16).ok()?.to_be_bytes()),
        };
        (object.to_backup_name() == name).then_some(object)
    }

    /// Returns the extent of the whole object.
    pub fn to_extent(self) -> Extent {
        let Self { id: object, length, content_hash } = self;
        Extent { object, object_length: length, offset: 0, length, content_hash }
    }
}

/// A byte range of an object.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub object: ObjectId,
    /// The length of the whole object, which other volumes may share.
    pub object_length: u64,
    pub offset: u64,
    pub length: u64,
    /// That of the whole object.
    #[serde(with = "Required::<68>")]
    pub content_hash: ContentHash,
}

impl Extent {
    /// Returns the object that the extent is part of.
    pub fn get_stored_object(&self) -> StoredObject {
        StoredObject {
            id: self.object,
            length: self.object_length,
            content_hash: self.content_hash,
        }
    }

    /// Returns the offset of the first byte after the extent.
    pub fn get_end(&self) -> u64 {
        self.offset + self.length
    }
}
