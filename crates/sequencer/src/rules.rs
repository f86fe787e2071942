//! The checks of a write that precede its turn.

use std::time::Duration;

use lazypage_core::{
    Digest, Error, ErrorKind, Lsn, Outcome, OutcomeRecord, Result, SnapshotHash, SnapshotId,
    TransactionId, bail, error,
    script::{Conflict, ConflictKind, Rows},
    wire::{WriteAge, WriteRef},
};

use crate::Disposition;

/// A write with no creation LSN counts as new up to this age by the device's clock, and up to half
/// of the time for which outcome records are kept. The rest of that time is for the clock's error.
const MAX_UNDATED_AGE: Duration = Duration::from_secs(7 * 24 * 60 * 60);

/// Dates an old write that was queued before its replica's first sync to LSN 0. It may have been
/// sent before, so if any outcome record has expired, its outcome is unknown. Either clock can be
/// wrong, so a write is new only if the node's and the device's agree on that.
pub fn bound_creation(
    reference: WriteRef,
    queued_at_ms: u64,
    now_ms: u64,
    device_time_ms: Option<u64>,
    outcome_retention: Duration,
) -> WriteRef {
    let max_age = MAX_UNDATED_AGE.min(outcome_retention / 2);
    let device_age_ms = device_time_ms.map_or(0, |time_ms| time_ms.saturating_sub(queued_at_ms));
    let is_old =
        Duration::from_millis(now_ms.saturating_sub(queued_at_ms).max(device_age_ms)) > max_age;
    WriteRef { created_lsn: reference.created_lsn.or(is_old.then_some(0)), ..reference }
}

/// Dates an old retry to LSN 1, if its first attempt has no creation LSN in this history. Its own LSN is
/// only an estimate: another copy of the replica may have retried it at any time since it was queued.
/// It is old if either clock leaves less than [`MAX_UNDATED_AGE`], or half, of `outcome_retention`.
pub fn bound_retry_creation(
    reference: WriteRef,
    age: WriteAge,
    now_ms: u64,
    outcome_retention: Duration,
) -> WriteRef {
    let max_age = outcome_retention - MAX_UNDATED_AGE.min(outcome_retention / 2);
    let age_ms = now_ms.max(age.device_time_ms).saturating_sub(age.queued_at_ms);
    let max_lsn = if Duration::from_millis(age_ms) > max_age { 1 } else { Lsn::MAX };
    WriteRef { created_lsn: reference.created_lsn.map(|lsn| lsn.min(max_lsn)), ..reference }
}

/// Returns the answer to a write with `digest` whose id already has `record`. If that has another
/// digest, the error has a `transaction_id` only if its write was applied.
pub fn answer_duplicate(record: OutcomeRecord, digest: Digest) -> Outcome {
    if record.digest == digest {
        return record.outcome;
    }
    let id = record.transaction_id;
    let error = error!(TransactionIdReused, "a different write has the id {id}");
    let is_applied = !matches!(record.outcome, Outcome::Refused(_));
    Outcome::Refused(Error { transaction_id: is_applied.then_some(id), ..error })
}

/// Returns `record` without the values that its write returned or found. The hashes of its changes
/// would let a short value be guessed, so only a requester that has the write's `digest` gets them.
pub fn remove_rows(mut record: OutcomeRecord, digest: Option<Digest>) -> OutcomeRecord {
    let has_write = digest == Some(record.digest);
    match &mut record.outcome {
        Outcome::Committed { rows, .. } | Outcome::Unchanged { rows, .. } => {
            *rows = Rows {
                effects: rows.effects.take().filter(|_| has_write),
                ..Rows::create_unknown()
            }
        }
        Outcome::Refused(error) => {
            *error = Error::new(error.kind, "another device sent this write, and it was refused");
        }
    }
    record
}

/// Fails unless the base of a `strict` write is `head`.
pub fn check_base(head: SnapshotId, base_lsn: Lsn, base_hash: Option<SnapshotHash>) -> Result<()> {
    let head_lsn = head.lsn;
    if base_lsn > head_lsn {
        bail!(SnapshotNotFound, "base {base_lsn} is past the head {head_lsn}");
    }
    if base_lsn < head_lsn || base_hash.is_some_and(|hash| hash != head.hash) {
        bail!(StaleSnapshot, "base {base_lsn} is not the latest snapshot, {head_lsn}");
    }
    Ok(())
}

/// Returns the refusal of a write whose `earlier` write has `disposition`, if that blocks it.
pub fn check_predecessor(
    earlier: TransactionId,
    disposition: Disposition,
    is_required: bool,
) -> Result<()> {
    match disposition {
        Disposition::Refusal if is_required => {
            bail!(Blocked, "the required write {earlier} did not succeed")
        }
        Disposition::RowidTaken => {
            let conflict = Conflict { kind: ConflictKind::RowidTaken, ..Conflict::default() };
            let error = error!(Blocked, "a rowid of the earlier write {earlier} is taken");
            Err(Error { conflict: Some(conflict.into()), ..error })
        }
        Disposition::Success | Disposition::Refusal => Ok(()),
    }
}

/// Stands for the version of a script that states none, which any minimum refuses.
pub const UNKNOWN_USER_VERSION: i32 = i32::MIN;

/// Fails if a write for `user_version` is below the volume's `minimum`.
pub fn check_user_version(user_version: Option<i32>, minimum: Option<i32>) -> Result<()> {
    let Some((version, minimum)) = user_version.zip(minimum).filter(|(own, minimum)| own < minimum)
    else {
        return Ok(());
    };
    let version = if version == UNKNOWN_USER_VERSION { "none".into() } else { version.to_string() };
    bail!(
        SchemaOutdated,
        "the write's user_version is {version}, and the volume requires {minimum}"
    )
}

/// Returns whether a failed preparation is the write's own fault, and so is recorded.
pub fn is_final_refusal(kind: ErrorKind) -> bool {
    use ErrorKind::*;
    matches!(
        kind,
        Blocked
            | Conflict
            | SchemaOutdated
            | LimitExceeded
            | InvalidArgument
            | SnapshotNotFound
            | SnapshotExpired
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_retry_is_dated_to_the_first_commit() {
        const DAY_MS: u64 = 24 * 60 * 60 * 1000;
        let retention = Duration::from_millis(45 * DAY_MS);
        for (lsn, node_day, device_day, expected) in
            [(11, 38, 38, 11), (11, 39, 0, 1), (11, 0, 39, 1), (0, 39, 39, 0)]
        {
            let reference = WriteRef { created_lsn: Some(lsn), ..WriteRef::default() };
            let age = WriteAge {
                queued_at_ms: 0,
                device_time_ms: device_day * DAY_MS,
                may_be_repeated: false,
            };
            let bounded = bound_retry_creation(reference, age, node_day * DAY_MS, retention);
            assert_eq!(bounded.created_lsn, Some(expected));
        }
    }

    #[test]
    fn taken_rowid_blocks_every_later_write_in_turn() {
        let earlier = TransactionId([1; 16]);
        let decide = |disposition, is_required| {
            let refusal = check_predecessor(earlier, disposition, is_required).err();
            refusal.map(|error| Disposition::from(&Outcome::Refused(error)))
        };
        assert_eq!(decide(Disposition::Refusal, false), None);
        assert_eq!(decide(Disposition::Refusal, true), Some(Disposition::Refusal));
        assert_eq!(decide(Disposition::RowidTaken, false), Some(Disposition::RowidTaken));
    }

    #[test]
    fn old_write_without_a_creation_lsn_is_checked_against_the_record_floor() {
        let limit_ms = MAX_UNDATED_AGE.as_millis() as u64;
        for (created_lsn, now_ms, expected) in [
            (None, limit_ms, None),
            (None, limit_ms + 1, Some(0)),
            (Some(9), limit_ms + 1, Some(9)),
        ] {
            let reference = WriteRef { created_lsn, ..WriteRef::default() };
            assert_eq!(
                bound_creation(reference, 0, now_ms, None, Duration::MAX).created_lsn,
                expected
            );
            let by_device = bound_creation(reference, 0, 0, Some(now_ms), Duration::MAX);
            assert_eq!(by_device.created_lsn, expected);
            let bounded = bound_creation(reference, 0, now_ms, None, MAX_UNDATED_AGE);
            assert_eq!(bounded.created_lsn, created_lsn.or(Some(0)));
        }
    }
}
