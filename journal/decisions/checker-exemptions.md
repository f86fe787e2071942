# Exemptions of the checkers for superseded writes

Status: built

## Problem
Since [superseded-assignments.md](superseded-assignments.md), a resolution can leave nothing of a write, and `retry_write` can be refused.
Five `contention` seeds and one `sql` seed then failed with "P7: dropped". The first change of the checkers trusted the product:

- The SQL checker accepted a dropped write if its device had made any later write, and the conflict listed its cells.
- The promise check and the stress test accepted the refusal of a retry by its message alone.

## Decision
A model reviewer who had not written the fix replaced all three.

| Exemption | What it requires | Still wider than its cause |
| --- | --- | --- |
| `is_superseded` in `audit/supersessions.rs` | Each cell of the write was assigned by a write that the same replica queued after it and before the resolution, and that succeeded, or that the same resolution kept and the application then discarded (K906). The cells come from the generated SQL and from the compared rows. | A cell that already had the write's value needs no newer write, if another cell has one. A newer increment counts as an assignment. If the newer commit was not observed, its SQL and its local run count. |
| `has_superseding_write` in `testing/promises/retry_checker.py` | A later write of the replica, or of its source before the copy, assigns one of the cells. | That write may have failed. For a `script` write, any later write suffices (K740). An online `retry` or a force also makes a write one (K780). For a refused resolution, the named column in any row suffices (K782). |
| `Submissions` in `testing/load` | The device has started a later write of the same counter. | The same two, and a restored device keeps the writes that followed its backup. |

Each has near misses that must fail: unit tests, or for the promise check eleven mutations in `mutations.py`.

## Were the drops right?
The exact check ran on the product as it was when the seeds failed. `contention` seeds 2, 4, 8, 13 and 14 and one `sql` seed dropped eight writes.
Newer writes of the same device explain all eight, so the product was right. In one later run, for example, a write assigned `status` and `hours`
of job 2, and a later one deleted that job and inserted it again.

## `has_later_attempt`
The promise check accepts `TransactionIdReused` only if a competing resolution of the write has committed. A Node.js `transaction` can run its
callback again, and the check records each attempt as a write of its own. A later attempt may reuse the id, so the refusal of an earlier attempt
needs no resolution. The exemption requires a later attempt with the same `attempt_group`. It does not compare the ids.
Its near miss in `mutations.py` has an earlier attempt of the same group, and a later one of another group.

## `is_inserted_by_seen_upsert`
`contention` seed 11 at `76971f60` failed with "P8: before LSN 28". A `script` upsert of key 2 updated that row on the device. Another device had
deleted the row, so the server inserted it. The device's next `checked` write incremented the same cell from the same value, and committed.
The checker saw another tag, and took the row for a replaced one.

That is the rule for own writes in [row-identity.md](row-identity.md), which release 0.4.0 has too: the application stated the key in both writes.
The exemption requires that the found row is from an upsert of that explicit key, in a `script` write that was queued when the later write ran.

## `is_seen_by_omitted_deletion`
A resolution can leave out a deletion, and merge a later insert of that key by column. See [K905](../bugs/bug-k905-checker-ignores-omitted-deletion.md).

## Rejected
| Option | Why not |
| --- | --- |
| Decide at the resolution | The checker does not yet know which newer writes have committed. |
| Take the cells from the write's recording | The product's own record would then excuse the product. |
| Accept any later write of the same table | Every write of the promise check inserts into `journal`. |
| Require a common column for a `script` write too | One of three refusals in a run of 30 s had none. See [K740](../bugs/bug-k740-insert-refused-as-superseded.md). |
