# K628: a stopped SQL worker blocks its volume, and no client times out

Status: fixed on Linux

**Found by** an independent test of the node's limits, at release 0.4.0.

**Effect.** A worker that stopped during its volume's turn blocked all commits. Calls with a timeout of 5 s still ran after 40 s.

**Cause.** Only the worker's own CPU timer ended a run, and the node reported progress while it waited.

**Fix.** While a worker owes a reply, the node reads its CPU time and thread states each second. After five checks in which it
has neither run nor been runnable, the node kills it, and the write stays undecided with `Unavailable`. Every message to a
worker has that check. See [the options](../decisions/attempt-progress.md).

**Cost.** A temporary disk that blocks one write for 6 s ends the run, also a migration's.

**Tests.** `sandbox/stopped_worker_blocks_volume`, and those in `crates/node/src/sandbox/stall.rs`.
