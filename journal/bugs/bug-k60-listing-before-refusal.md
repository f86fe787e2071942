# K60: A conflict was listed on a snapshot before its refusal

Status: fixed

**Found by:** A model tester of the device's replica and outbox.

**How it showed.** With a large pin, or a reply that was cut after the outcome, the conflicting row was listed as `Failed`.
KeepTheirs then discarded the whole write.

**Cause.** The rebase ran on the replica's snapshot, and nothing said at which LSN the server had refused the write.

**Fix.** A `Conflict` from the server has the head's LSN (`ReusedRowids::head_lsn`). Listing and resolving sync first if the
snapshot is older, and fail with `NotResident` offline. A refusal of 0.2.0 has no LSN: online the calls sync first, and offline a
discard is refused if the write shows no difference.

**Cost.** A sync inside `list_conflicts` in that state.

**Tests.** The cases `conflicts/conflict_is_listed_on_snapshot_before_refusal` and
`conflicts/conflict_is_listed_before_refusal_after_cut_sync`.
