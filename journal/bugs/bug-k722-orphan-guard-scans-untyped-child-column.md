# K722: an offline COMMIT that deletes parents exceeds the CPU limit if the child column has no type

Status: fixed

**Found by** an independent test of the fix of K509, in every run. It is a regression: the case passes on 0.4.0.

**How it shows.** `note(job_id REFERENCES job)` has an index and 200,000 rows. An offline COMMIT that deletes 900 jobs without notes fails with `LimitExceeded`.
With 400 jobs it was queued, and then its resolution was refused for `max_cpu_time`, with the deleted rows listed as `failed`. With 300 it committed.

**Promise.** E8: a queued COMMIT whose rows nobody has changed can be applied. E12 lists no such limit.

**Cause.** `ParentKey::format_child_query` compares the child column with `CAST(? AS NUMERIC)`. An index of a column without numeric affinity cannot serve that comparison.
So each removed key scans the child table. SQLite's own check scans too, but has no time limit. A child column with another collation than the parent's should have the same effect.

**Proposed fix.** Use one guard for all removed keys of a foreign key, which needs one scan. Or look the number up in the index, and compare only the index's text range with the cast.

**Case.** `extension/orphan_guard_scans_untyped_child_column`. It depends on the CPU's speed, with a margin of about 2.

**Fix.** A child column without numeric affinity is searched for the number itself, and only its texts are compared numerically. Both use its index. A column that holds only texts is still scanned, as SQLite does for that foreign key.
