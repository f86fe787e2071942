# K523: a `script` write that depends on a refused UPDATE commits, on another row

Status: fixed

**Found by** an independent test of refused writes and their resolution, on release 0.4.0.

**How it showed.** A refused write moved a note to job 2. A script then deleted job 1, and its cascade destroyed the note. Or a script completed the job with a code that a refused write had assigned.

**Cause.** Used keys omitted what a condition or a cascade reads. A script has no expectations that would notice.

**Fix.** A `script` write depends on each earlier write that changes what it searches. See [the decision](../decisions/unkeyed-dependencies.md).

**Rejected.** Counting all its reads would make `SET n = n + 1 WHERE id = ?` depend on the increments of other rows.

**Cost.** Guards in the exchange. A script that searches is also blocked by a refused change of other rows in those columns.

**Test.** `outbox/script_dependent_of_refused_update_commits`, `outbox/generated_dependencies`.
