# Resolving a conflict

## Problem
`force` was the only way to apply a refused write. It overwrote values that nobody had seen, and left the blocked writes blocked.

## Options
| Option | Result |
| --- | --- |
| Restore the base value, run the write with its old expectations, then set the chosen value | Triggers run up to three times. Not built. |
| Run the same SQL again, behind a read token of the shown values | `n = n + 1` commits neither shown value, and a WHERE clause can match more rows. Not built. |
| Replace statements by guarded single-row ones, drop the reads, and send it in `script` mode | Built first. A review by reading broke P8 in four ways (below). |
| Replace only the statements of shown rows, keep every other expectation, and record the rest on the shown snapshot | Built second. See "Rebasing". |
| Run the failed writes on a scratch copy, list every difference, and queue those recordings | Chosen. |

The third option dropped the expectation of the statement that had failed, even if the conflict showed only another row. "Keep theirs" then
deleted the other device's child rows through a cascade. It also dropped the read token of a blocked write, committed other values for
`INSERT ... SELECT`, and marked another customer's row after a rowid was reused. All four had one cause: an expectation was dropped, not replaced.

## Rebasing
The fourth option listed only the cells that statements assign. It had four faults:

| Input | Result |
| --- | --- |
| Keep mine on a DELETE | It cascaded to children that the conflict had not shown. |
| A conflict in a read, a trigger or a WHERE clause | It had no rows. |
| 30 edits, each after a read of its row or of the list | 4 or 10 conflicts. |
| A write with two causes | Two conflicts in turn, since the server stops at the first. |

The device now runs the failed writes again without expectations, and compares the two recordings of each statement. The resolution
queues the new recording, so the server verifies what was shown. No guard in SQL and no later recording is needed.

| Question | Decision | Alternative |
| --- | --- | --- |
| Is a changed read a conflict? | Yes. The application may have computed the write from it, and P8 forbids guessing. | Ignoring columns that the write does not assign removes the purpose of read tokens. |
| Where do indirect changes come from? | The sample rows of the expectations, which also cover FTS and R*Tree. | A second list of row changes would enlarge every queued write. |
| A statement now matches other rows | It is replaced by one statement for each row that it matched on the device. | Running it again changes rows that the user never chose. |
| Which writes are one conflict? | Those that differ in one row, require each other, or read another's refused edit. | One conflict for each write asks the same question 30 times. |
| One conflict has several rows | `PerRow` chooses for each. | Splitting it lets one resolution invalidate the reads of the other. |
| Resolving n conflicts | The token names its refused writes. | Grouping all writes again for each resolution is quadratic. |

With 12 edits of 6 rows and three rows changed by a dispatcher, reading the list before each edit gives one conflict with three rows.
Reading each row gives one conflict for each changed row. The costs are a run of each failed write in a listing, two in a resolution,
and the pages of its triggers and cascades.

Wrong guesses, all found by the seeded simulation:
- An insert with an allocated rowid was taken to be free of conflicts, and recorded without values. Its TEXT PRIMARY KEY can be taken.
  Keep mine then ran an upsert's UPDATE on a row that was listed without columns.
- `theirs` was read on the scratch copy, where an earlier write's trigger had already replaced it.
- "Triggers run again" let an UPDATE of a view overwrite a value for which the application had chosen theirs, or another value.
  The listed and the chosen values are now read back from the scratch copy.
- Samples cut values to 1 KiB, so an edit at the end of a long text was not listed. A cut value now ends with a hash.

## Two copies that resolve differently
Copies derive the same id for a retry, so that it applies once. The digest must therefore say which values it has. It was kept in three
cases, in each of which a copy was told that another copy's values were its own commit: keep mine against force, a dependent whose
cancellation was in flight, and a lookup, which compared no digest. Every resolution now has its own digest.

The first fix reported the loser as refused. The simulation's application retried it, and it was applied twice. The server now says
whether the other attempt was applied, and the write then becomes `Unknown`. Force and retry keep their digest, because they keep their SQL.

## Are the morning's conflicts real?
On the 20 GB volume, 3.7% of the writes of `morning.toml` conflict. They are real. `use_part`, 15% of the writes, reads and assigns the stock of
a part that it draws from a Zipf distribution over 26,300 parts, and the volume has 60 such commits per second. A write whose snapshot is `t` seconds old
conflicts with probability 0.15 × Σ p(1 − exp(−60 t p)). That is 3.0% at 0.5 s, 4.0% at 1 s and 4.6% at 1.5 s.

One run logged every refusal, with 300 writers and 200 waking devices on a volume of 400,000 jobs and 900 parts, for 30 s:

| Conflicts | The query whose result had changed |
| --- | --- |
| 823 | The stock of a part, which was lower in every case |
| 90 | The other technician's first job, in `swap_jobs` |
| 87 | The device's own jobs, which `swap_jobs` of other devices changes |

None came from a rowid, an insert or an unassigned column. Only `script` mode, which runs the subtraction on the head, avoids them.

## What "keep theirs" keeps
It could discard the whole transaction, or only the shown values. A transaction that sets a status and adds a note would lose the note,
although the conflict never showed it. So the other changes stay, and `discard_write` drops a whole write.

## A device's own corrections
A token's results change with the write that is based on it, so a second save on the same screen conflicted with the first. Checking the
token against the confirmed snapshot fails once a sync includes the first save. The device therefore repeats the token's queries after each
such write, and stores the results as the token's successor.
