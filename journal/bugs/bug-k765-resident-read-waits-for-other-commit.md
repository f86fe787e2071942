# K765: in an outage, a resident read waits for another connection's commit

Status: fixed

**Found by** an independent test of the fix of K557. It is a regression against release 0.4.0.

**How it shows.** One connection waits in a commit, and a later write of another has timed out. A third connection's read of a resident row in another table fails with
`Unavailable` after its timeout. Release 0.4.0 answers in 3 ms.

**Promise.** Reads of resident pages need no network. K557 says that a read waits only if an accepted write follows.

**Cause.** `is_unaccepted` in `crates/client/src/sql/isolation.rs` also required that a call claims the later entry. So a write that is merely queued counted as accepted.

**Fix.** Another connection's timed-out write is hidden too (K764). A read waits only if an accepted write, or one of its own connection, follows the awaited one.

**Case.** `python/k765_resident_read_waits_for_other_commit`.
