# Workloads whose result is known in every cell

**The problem.** The `sql` workload failed 1 of 2,000 seeds on a build that lost data in plain use. Its five devices conflict with
each other, so it has to accept every refusal, and it skips what the product does not know.

**Two workloads without that excuse.**
- `single-writer`: with one writer, plain SQLite gives the right answer for every read, result and the head.
- `resolutions`: two devices write on one snapshot, and one resolves. The head must be their merge by cell.

Rows are compared by a unique tag, and a rowid only with the one that the device first showed for that tag.

| Build | `single-writer` | `resolutions` |
| --- | --- | --- |
| 0.2.0 | 22 of 40 seeds fail, with shared tokens | 30 of 40 fail: 20 by a wrong merge, and 10 by a sync that leaves a write queued |
| With the first fixes of the device | 9 of 60 fail with shared tokens, and 2 of 150 without | 0 of 120 |

`resolutions` also found two faults of the new resolution code; see bug K58.

## Each check, and what makes it fail
One build held all mutations, and a variable enabled one at a time. The samples are small.

| Check | Workload | Old code or mutation | Result |
| --- | --- | --- | --- |
| No refusal | `single-writer` | Compiled accesses do not prevent overtaking (K53) | 8 of 24 seeds |
| The same, with shared tokens | `shared-tokens` | The code before K162's pending successors | Failed within 48 seeds |
| The same, with repeated ids | `single-writer` | An online repetition becomes an entry (K248) | 1 of 24 |
| The same, with expired tokens | `single-writer` | `TokenExpired` cancels the write | 12 of 24 |
| The same, with a full disk | `shared-tokens` | The code before K284 | 2 of about 130 |
| The head, and integrity and foreign keys of each snapshot | `single-writer` | Foreign keys are off | 17 of 24 |
| Each pin is readable offline | `single-writer` | Pinned pages can be evicted | 3 of about 45 |
| The same | `shared-tokens` | The code before K163 and K285 | 2 of about 130 |
| The same | `single-writer` | A sync ignores pages that it could not store | **0 of about 45** |
| No `NotResident` online | `sql` | A partial view drops the network's error (K249) | 6 of about 20 |
| A withdrawn write has a failed predecessor | `sql` | One offline write in 32 is withdrawn | The first seed |
| A resolved write commits | `sql` | `KeepMine` drops the write | The first seed |
| The same, if it has an unrelated insert | `sql` | `KeepTheirs` drops the whole write | **0 of about 20** |
| A commit follows the writes whose cells it changes | `sql` | Keys cause no requirement | **0 of about 20** |
| A changed or referenced row has the tag that the device saw | `sql` | Inline runs ignore reused rowids | **0 of about 20** |
| A read shows own writes | `single-writer` | It accepts early rows | **0 of 24** |

The server sends no early rows if the request carries the device's writes, so that last mutation needs writes too large for a request.
`read_with_a_write_that_no_request_can_carry_accepts_no_early_rows` fails with it. No mutation was run for the cells of a kept row in
`resolutions`, for the hash of a cut value, or for the chosen values of a copied write.

These workloads also found K276 and K277.

## Contention
Several mutations above survive because `sql` rarely meets their situation. `contention` puts most writes on two rows, and deletes and
reinserts them. Six of its first 100 seeds (from 1100000) failed:

| Seeds | Cause |
| --- | --- |
| 1100083 | K317 |
| 1100001 | The checker. It required an earlier write whose row a `script` write between them had replaced |
| 1100010, 1100027 | The checker. A resolution that keeps theirs omits a DELETE, so the INSERT of that key updates the row, and changes its tag |
| 1100085, 1100096 | Not traced. On newer code one had the symptom of 1100010, and the other passed |

Seed 16 showed a third fault of the checker: the upsert of a `script` write may update another device's row instead of inserting its own.
Seed 1200141 showed a fourth: it required a write from which a resolution had already removed the common cell.
Seed 12 showed a fifth: after one blocker of a write is discarded, the retry of another queues that write again. Other seeds found K338.

Two other changes came with it. No SQL worker has a CPU limit, and a thread's CPU clock stands still, so that no result depends on the
machine's load. A full disk usually still accepts bytes within a file's last block, so that the journal can grow while the cache cannot.

## What they leave out
`resolutions` has no view, cascade, DROP, `script` write or discard, and keeps mine for each side effect. No workload has a device on the
extension, a rolled-back cluster or tiny size limits.

About 1 in 1,000 `sql` seeds failed because rowids can decrease within one `script` write (K289).

## Review of the exemptions

A model reviewer who had not written them found each cause plausible, and each exemption wider than its cause. Five were then narrowed.

| Exemption | What it requires now | Still wider than its cause |
| --- | --- | --- |
| A blocked write whose blocker is abandoned | Another earlier write was retried or resolved after it became blocked | That write need not be a blocker, and a failed call counts too |
| `is_omitted_insert` | The named row is the one that the upsert met | If the upsert made no observed commit |
| `may_supersede` | The same cell in all three writes | If the local changes are unknown |
| `is_merged_row`, and the dependencies of a resolved write | Theirs was kept for that row | Any row that a trigger or cascade can reach, and any row if theirs was kept for a read or side effect |
| `has_no_remaining_change` | Not narrowed | The later write should cover every differing column |
| `is_blocked_by_void_row` | The error names an own `script` or repeated write | It trusts that error, and checks neither the key nor the omitted row |

Of `contention` seeds 0 to 149 at `7000ffaa`, two failed with the narrower checks. Both were older faults of the checker. In seed 68, a view showed a `script` write that
changed nothing on a later snapshot. In seed 146, `mine` for a key that both devices had inserted updated the row, so its tag changed without a new row.

`contention` seed 14 at `56563791` showed two more faults of the checker. Neither was a loss.

- `is_superseded_upsert`: a resolution left out an update of a row that the other device had deleted, because a later write of the conflict stored the row anew, as listed.
  `has_no_remaining_change` allows that, but a server's recording lists no rows. The exemption takes the table and key from the SQL of the generated upsert.
- `is_assigned_earlier`: a resolved write deleted a value that its own device had assigned one write earlier. Another device had just stored the same value, so the checker
  took it for theirs. The exemption needs the exact UPDATE of that cell and value, in a successful write of the same resolution.

Both have unit tests with near misses, which differ from the accepted record in one field. [checker-exemptions.md](checker-exemptions.md) has the later exemptions.
