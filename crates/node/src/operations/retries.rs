//! Finds the refused writes of a replica that another copy of it has retried and applied.

use lazypage_core::{
    Outcome, TransactionId, VolumeId,
    wire::{WriteRef, derive_retry_id},
};

use super::Context;

/// A write with more refused attempts counts as applied.
const MAX_ATTEMPT_COUNT: usize = 256;

/// Returns the ids of those `writes` that may have a successful attempt.
pub(super) async fn find_retried_writes(
    context: &Context<'_>,
    volume_id: VolumeId,
    writes: Vec<WriteRef>,
) -> Vec<TransactionId> {
    let mut ids = Vec::new();
    for reference in writes {
        if may_have_successful_attempt(context, volume_id, reference).await {
            ids.push(reference.id);
        }
    }
    ids
}

/// A failed lookup counts as a success, so that a storage outage does not fail the sync.
async fn may_have_successful_attempt(
    context: &Context<'_>,
    volume_id: VolumeId,
    mut reference: WriteRef,
) -> bool {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let Ok(lookup) = context.shard.find_outcome(volume_id, reference).await else {
            return true;
        };
        match lookup.record.as_ref().map(|record| &record.outcome) {
            None => return false,
            Some(Outcome::Refused(_)) => reference.id = derive_retry_id(reference.id),
            Some(_) => return true,
        }
    }
    true
}
