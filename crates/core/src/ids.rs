//! Identifiers. Callers supply the random bytes of random ids.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{Error, ErrorKind};

/// The number of a snapshot within its volume. A new volume is at 0.
pub type Lsn = u64;

/// The position of a page in its volume, from 0. SQLite's page 1 is index 0.
pub type PageIndex = u32;

/// Defines a 16-byte value that is displayed and parsed as a UUID.
macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub [u8; 16]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                Uuid::from_bytes(self.0).fmt(formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = Error;

            fn from_str(text: &str) -> Result<Self, Error> {
                let uuid = Uuid::parse_str(text).map_err(|error| {
                    Error::new(ErrorKind::InvalidArgument, format!("{text:?} is not a UUID: {error}"))
                })?;
                Ok(Self(uuid.into_bytes()))
            }
        }
    };
}

define_id! {
    /// The random id of a volume. A re-created or rebuilt volume has a new one.
    VolumeId
}
define_id! {
    /// The id of a write. It belongs to the outbox entry, not to an attempt.
    TransactionId
}
define_id! {
    /// A hash chained over all commits of a volume, content included.
    SnapshotHash
}
define_id! {
    /// A 128-bit cryptographic hash.
    Digest
}

impl Digest {
    /// Hashes `bytes` with BLAKE3.
    pub fn hash_bytes(bytes: &[u8]) -> Self {
        Self::truncate_hash(blake3::hash(bytes))
    }

    fn truncate_hash(hash: blake3::Hash) -> Self {
        let mut digest = [0; 16];
        digest.copy_from_slice(&hash.as_bytes()[..16]);
        Self(digest)
    }
}

/// Computes [`Digest::hash_bytes`] of an input that arrives in parts.
#[derive(Default)]
pub struct DigestHasher(blake3::Hasher);

impl DigestHasher {
    pub fn add_bytes(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    pub fn compute_digest(&self) -> Digest {
        Digest::truncate_hash(self.0.finalize())
    }
}

/// The random id of a lease, chosen by the device for each sync attempt.
pub type LeaseId = u64;

/// One snapshot of a volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotId {
    pub lsn: Lsn,
    pub hash: SnapshotHash,
}

/// What a token permits. Each level includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Access {
    /// Syncs and reads of the whole volume.
    Read,
    /// Also `checked` and `script` writes without DDL.
    Submit,
    /// Also pages and DDL.
    Write,
    /// Also volume, snapshot, lease and cluster management.
    Admin,
}

impl Access {
    /// Returns the name used in tokens and on the command line.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Submit => "submit",
            Self::Write => "write",
            Self::Admin => "admin",
        }
    }
}

impl fmt::Display for Access {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

impl FromStr for Access {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let levels = [Self::Read, Self::Submit, Self::Write, Self::Admin];
        levels.into_iter().find(|level| level.as_str() == text).ok_or_else(|| {
            let message = format!("access level {text:?} is not read, submit, write or admin");
            Error::new(ErrorKind::InvalidArgument, message)
        })
    }
}
