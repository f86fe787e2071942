# Who refuses a write

## Problem
Campaign seed 32702 reported a write as `Blocked` that another copy of the replica had committed under the same id
(`results-faults.md`). The device decided refusals itself in five places: the dependents of a refused write, those of a
discarded one, a failed recording, a rejected first request, and a re-created volume. Each assumed that this copy knows
whether the write was ever sent. A restored backup or a clone does not.

## Options
| Option | Verdict |
| --- | --- |
| Let the server decide only the dependents that are in flight (`46bf8c1`) | Left the unsent, restarted and retried cases. Removed. |
| Ask `FindOutcome` before refusing locally, as the recording path did | Not final: another copy can commit the write just after the lookup. One round trip per write. |
| Send each dependent in full, and let `requires` block it | Uploads bodies that cannot commit. A stale `strict` requirement, or one that was never sent, has no record, so the server would wait for it for ever. |
| **Send a cancellation under the write's id** | Chosen. The server returns the outcome that the id has, or records a refusal through the usual log entry, which is final for every copy. |

A cancellation has no body, and travels in the batches of the other writes. Its cost is that a dependent which was not in
the same exchange as its requirement learns its state one exchange later, and not at all while offline. Reads hide it at
once, and new writes do not depend on it.

## Cases
- **Discard while offline.** The entry becomes a stub that the application no longer sees, and the next sync cancels it.
  Without that, a clone could commit the write after the discard, or the original could have committed it unreported.
- **A refused token.** "This was the first request" was taken to exclude a commit. It does not: the transport repeats and
  hedges requests, and the token can be revoked between two copies. The write now stays queued. So that a `read` token
  does not fill the outbox, the device reads the token's access level and refuses an online write before it is queued.
- **A re-created volume** has no records of the old one, and a forced recovery keeps its content. Every queued write
  becomes `Unknown`, also one that this copy never sent.
- **A supplied id** that was refused with `SnapshotExpired` got that record on every repetition, although the error tells
  the caller to sync and repeat. Not recording the refusal would not be final, since another copy may hold the
  expectations. Instead the device recognizes a refusal that cannot be about its own attempt, which needs no old
  snapshot, and continues under the derived id, as `retry_write` does. Doing the same for `Blocked` was tried and
  dropped: an application that has redone a blocked change under a new id would apply it twice by replaying the old id.
  The first version also did this inside the handle of a submitted write, with `retry_write`'s rule that blocked writes
  follow. Campaign seed 32705 caught it: their handles had already said `Blocked`, so the application made them twice.
  Now only a blocking call continues, and alone.
- **Servers restored from an older copy.** The device's snapshot was compared with the history only in the sync, after the
  writes had been applied, and a recording ran on whatever snapshot had that LSN. An exchange with writes now names the
  newest snapshot that the device knows, usually its own last commit, which is still in the leader's tail.
- **`StaleSnapshot`** stays unrecorded and final for one base. A backup that was taken after any refusal lists it even if
  the original has retried since. `find_outcome` answered from that entry; it now asks the server.

## Why a restored device's write can expire
The stress run refused some writes of restored devices with `SnapshotExpired`. Only a `checked` write that was queued
without its pages needs the old snapshot, and only if it was queued after the copy was made: a copy that holds a write
learns its outcome before it moves on and releases the lease.

| Who releases the shared lease | Decision |
| --- | --- |
| The copy | Fixed for directories. Lease ids are masked with the directory's inode, so a copy's release names no lease. This needs no stored state. A restore into a new directory leaves a lease or two to expire. |
| The original | Kept as a limit. The servers have never seen the copy, so the alternative is to keep every snapshot that any device visited for 45 days. |

Not built: checking such a write on the head when the summary shows that none of the pages it reads has changed. Every
job update reads the tail of `job_event`, which always has (`hot-volume.md`).

## Writes that name a provisional rowid
The stress workload `references` found notes that pointed at another device's job. Their only protection was the guard that a
recording adds, and that exists only if the insert was replayed beneath the note. It was not when the insert had been refused a
moment before, had no recording (`strict` online), no longer replayed with its pinned rowid, or when the note lacked pages.

| Option | Verdict |
| --- | --- |
| Fail the call that names a refused insert's rowid | Covers one case, and makes a coincidence an error that cannot be queued. |
| Store the list of named inserts in each entry | Correct, but can be derived: the pins and the SQL are both in the outbox. |
| **Compare a write's integers with the pins of every entry** | Chosen (`replica/src/rowids.rs`). It needs no page. |

The cost falls on coincidences: a write that contains the same number for another reason is blocked with the insert, and one
without a guard waits a round trip for the insert's outcome. Online `strict` writes are now recorded too, except VACUUM.

The first version let a refused insert bind new writes for as long as it stayed in the outbox. In campaign seed 41004 two
restored devices kept one, and 14,400 writes in a row were blocked. It now binds them only until a sync, `list_outbox` or
`wait` has shown the refusal to the application.

## Campaign
One run per seed, on a loaded 32-core machine. Seeds 32702 (`checked`), 32703 (`strict`) and 32704 (`script`) passed, and 32705
(`checked`) failed as described above. After that fix (`04b0643`), 32702, 32705 and 32708 passed in `checked`, with 104,849
transactions and 93 process faults. A seed does not fix thread timing, so the directed tests are the stronger evidence.
Seeds 41004 (`strict`) and 32705 passed on `20ec16d`. With the client of `973d585` against the fixed server, the 14 tests of
`4d98607` that cover these defects fail, and the two that guard against over-correction pass.

## The cycle of requirements
The stress test failed 4 of 56 runs with "the outbox has no write", because a retry released the write that it had just replaced.
Requirements named ids. The test's application discards a refused write A and queues it again under the same id. Its dependent B still
named that id. The new A required B, since B's failure was not reported yet and A might name its rowid. An earlier unit test with a repeated
id had missed this, because it needs a write with a rowid of SQLite's own rule.

| Option | Verdict |
| --- | --- |
| Exclude a write from its own dependents | Hid the symptom. Removed. |
| Search for a cycle before adding an edge | Quadratic when 10,000 blocked writes are released. |
| Order the edges by the first sequence of each write | A resolution could not require the later writes whose values it has seen. |
| **An edge names a lower sequence, and a retry moves its dependents with it** | Chosen. The check is local, and an id cannot revive an edge. |

## Withdrawn writes
A second reader checked that a write which is being cancelled is listed as `Queued` with an error. Two things were missing. A read neither
showed nor counted it, although it was still queued. And listing it did not count as a report, so later writes with its keys were withdrawn too.

An online refusal was also removed from the outbox without an fsync. After a power loss it came back, and the retry of its requirement
applied it, although its caller had been told `Blocked`.

A `checked` write that is queued without its pages is recorded later. If a read replayed it meanwhile and an earlier write then failed,
the recording lacked that write, and committed other rows than the read had shown. Such a write is now blocked with the earlier one.
Recording it in the replay would let it be retried, and was not built.

## Writes of 0.1.0 that contain a provisional rowid
Force attached such a write to whichever row had the id. It now fails, also for the rowid of an unapplied `strict` insert.

The conversion refused more than it had to: each write with a rowid guard, even if the insert had committed with that rowid, and each
dependent of a refused one. Two refusals remain. A write that contains the shown rowid by coincidence cannot be told from one that names it.
A `checked` write cannot be recorded again once the replica has left its snapshot. Keeping the provisional rowid, and committing if it is
still free, was not built: on a busy volume it is taken, and a `strict` rowid then blocks every later write.
