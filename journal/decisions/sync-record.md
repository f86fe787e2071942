# A restarted process rejoins with a majority

## Problem
Every start waited for all voters ([raft-recovery](raft-recovery.md)). If a process crashed within 6 s of another machine's death, their
shards halted until an operator came (K20). The disk alone cannot settle this: "intact" and "rolled back" look the same.

A machine that kept running has a second witness, its memory. The node writes a 16-byte record to `/dev/shm` after each fsync.
A log that ends at that record, or one frame later, has lost nothing that was acknowledged.

## What the record does not prove
| History | Why the record matches | What refuses it |
| --- | --- | --- |
| Another machine has used the node's id since | This machine's disk and memory are untouched | That recovery told all voters its incarnation |
| A virtual machine is restored with its memory, to a time when the process was stopped | Both go back together | A voter that knows the later incarnation, or else the claim in object storage |
| The group was forced on the silent voter | The old disks are untouched | The force's marker in object storage |
| An older disk was started once, and wrote a new record | The new record is true of that disk | The first start cleared `recovered_incarnation` in the log, before it wrote the record |

## Options
| Option | Verdict |
| --- | --- |
| Keep the incarnation, and skip the recovery | Rejected. A restored virtual machine would go unnoticed even while all voters run |
| Draw a new incarnation, and have one peer confirm that the log's was the last | Rejected by reasoning. The first query overwrites what the peer knew, so a second restart finds its own incarnation there and passes |
| The same with a compare-and-swap in the query | Not built. Reports and gossip carry incarnations too, and each would need the rule |
| **Ask under the old incarnation first** | Chosen. No message changes. If all voters answer, the usual recovery follows. Otherwise the replica is a paused process that resumes, which Raft and the fence already handle |

A replica that resumes takes its incarnation plus one. That fences its old process, but stays below any incarnation that was drawn over it.

**Peers alone are not enough.** B resumes with A while C is cut off, and they commit. B's machine is restored, A dies, and C returns.
The two majorities share only B, which has forgotten. So a third party must grant each incarnation one resumption. That costs
one small object per group, and only when a voter is silent.

**Stores needed a second rule for absence.** A get waits 45 s before it leaves out a dead store. The claim would have waited as long, since
the dead machine usually holds a store. Its reads now accept the denials of all stores outside one failure domain. A wrong denial needs a
lost store disk, beside the dead machine and the restored memory.

## Costs and limits
- A restart with all voters up takes one more round of reports. Each fsync adds one `pwrite` to tmpfs.
- The replica waits for an operator if the voter dies between the two rounds, or if the process crashes again between its claim and its next fsync. Both windows are about one fsync.
- A snapshot of memory in which the node is *running* was never detected, and still is not.

## Tests
`crates/consensus/tests/resumption.rs` has each row of the first table. In the seeded simulation, half of all crashes keep the record, and
a rollback may restore the machine's memory. 1,900 seeds of `pages` had 4,126 resumptions, 340 restored machines and no violation.
`zones/process_crash_beside_lost_zone` and the promise check's `crash_after_death` use real processes and stores.

| Mutation | Tests of `resumption.rs` that fail |
| --- | --- |
| A refused claim resumes anyway | The restored machine, and the force |
| The record is not compared | The reboot, and the older disk |
| The first query uses a new incarnation | The restored machine, and the other machine with the same id |

Three tests of `cluster recover` and one of `cluster status` killed processes to model a power loss. They now also delete the record.
