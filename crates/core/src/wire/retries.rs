//! The ids of a write's retries, which every copy of a replica and the servers derive alike.

use crate::{Digest, TransactionId};

/// The limit of `SyncRequest::retryable_writes`.
pub const MAX_RETRYABLE_WRITE_COUNT: usize = 4096;

/// Returns the id of the retry of a write whose refusal is recorded under `id`.
pub fn derive_retry_id(id: TransactionId) -> TransactionId {
    TransactionId(Digest::hash_bytes(&[b"retry", &id.0[..]].concat()).0)
}
