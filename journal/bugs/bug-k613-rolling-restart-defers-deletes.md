# K613: a scripted rolling restart defers all deletes for 7 days

Status: fixed

**Found by** an independent test of replication, on release 0.4.0.

**How it showed.** A script restarted each machine as soon as the previous one was ready. A purge then freed nothing.

**Cause.** A node was ready after 0.2 s, and its start was approved at the next poll of an accepted process, within 2 s. The last such process was stopped first.

**Fix.** A node of an existing cluster is not ready until its start is accepted, for at most 8 s. It stops waiting once the listing has an unanswered request for each node.

| Rejected | Reason |
| --- | --- |
| Always wait for the acceptance | 6 s more for each start of a whole cluster, also of `cluster up` |
| A stopping node answers the pending requests | A killed node does not, nor does one of release 0.4.0 in a rolling upgrade |

**Cost.** Up to 2 s for each machine of a rolling restart. Beside a dead machine, a start of all others is ready up to 8 s later. It serves meanwhile.

**Test.** `storage/rolling_restart_defers_deletes`.
