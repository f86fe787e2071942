# K51: The upgrade from 0.1.0 dropped a queued write's expectations

Status: fixed

**Found by:** A model tester of the operator's tools.

**How it showed.** After the upgrade, a `checked` write deleted a row that its local run had kept, or overwrote another device's
value. The replica had moved to a newer snapshot, or an earlier write was cancelled or discarded.

**Cause.** The conversion recorded each write again, and assumed from `created_lsn` that it saw the same data.

**Fix.** A converted statement keeps its result, its error code and its table digests as a partial expectation.
`crates/script/src/version1.rs` computes the digests of 0.1.0, and the new recording fails unless it reproduces them, on the
device or on the server. DROP TABLE cascades as it did in that release.

Release 0.2.0 has destroyed the digests of the writes that it converted. If it has not recorded one yet, that write is refused,
and can be forced. One that it has recorded looks like any other write, so nothing can be done for it.

**Cost.** A write that stored a value computed from a provisional rowid, such as `'J' || id`, is refused, because the rowid changes.

**Tests.** The cases `upgrade/upgrade_runs_write_without_its_cancelled_predecessor`,
`upgrade/upgrade_records_write_on_newer_snapshot` and `upgrade/upgrade_drops_expectations_of_retried_unknown_write`, and
`crates/cli/tests/end_to_end/outbox_conversion.rs`.
