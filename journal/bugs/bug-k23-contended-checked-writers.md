# K23: contended `checked` writers stay unresolved

Status: fixed by the library's window: [write-window.md](../decisions/write-window.md). The rest of this file describes release 0.3.0

Found by the developers' load runs ([results-0.2.md](../results/results-0.2.md)).

**Trace.** `hot.toml` with 20,000 rows ran for 30 s on one node with two shared cores, which cannot serve its 400
commits/s. Commits fell while refusals rose to 2,100 a second.

**Cause.** The load tool sets `requires_earlier_writes`, and submitted its whole backlog at once. Each conflict blocked
that backlog, which the tool discarded and submitted again, so the work grew with the square of its length. The library
repeats no refused write by itself, and to the servers each attempt is a new write.

**Fix.** After a conflict, the tool has one write in flight, and one more after each commit. `write-modes.md` tells
applications to do the same.

| Development builds, on a machine with a load of 120 to 300 | Attempts for a commit, bad link | Commits/s | Unresolved after the drain |
| --- | --- | --- | --- |
| Before, two runs | 16.0, 15.7 | 99, 99 | 4,386, 3,191 |
| After, beside the second of those | 2.8 | 154 | 0 |

The node's cores were never idle, so the remaining delay is a lack of CPU. The run of 3,000 writers was not repeated.

**Remaining.** A limit in the library was not built. Only the servers refuse a write (P7.3), so by reading each blocked
write would still cost them a record. `retry_write` and a resolution also queue all blocked writes again at once.

**Test.** `attempts_for_a_backlog_with_conflicts_are_linear_in_its_length`. `conflicts/k23_backlog_is_refused_after_each_conflict`
shows what remains: 40 dependent writes with one conflict each cause 820 recorded refusals.
