# The device as a state machine

## Problem
Half of the device's decisions were in `lazypage-client`, under one lock with 20 fields: which sync a write carries, what a failed
call means, when to stage. They ran only with threads and a real transport, so no seeded test could reorder their messages. The outbox
was a vector that every write, read and outcome scanned, and every script was in memory.

## Design
`lazypage_replica::Device` takes frames and call ends, and returns calls and *tasks*. A task is work that needs SQL: recording a long
outbox, or running large pins. The client keeps the streams, the waiting, the timeouts and the token callback.

| Choice | Alternative | Why not |
| --- | --- | --- |
| The clock and randomness are a trait argument | Pass `now` and a random number to every poll, as quinn does | Most polls need neither, and the number costs a system call. A generator inside the device would repeat lease ids in a cloned process. |
| Storage is synchronous, behind `DeviceStore` | Return writes as actions too | An entry must be durable before its call starts. The simulated store is deterministic anyway. |
| The outbox is a map by sequence, with derived indexes | A vector, and caches of its counts | Each cache was one more thing to invalidate. |
| A script above 2 KiB is an extent of the file `outbox` | One file per write | OPFS opens files only asynchronously. |
| A script above 2 KiB is on disk whole | Only large parameters | 10,000 scripts of 15 KB would still take 150 MB. |

## Deleting `Operation::Record`
A `checked` write that could not run on the device needs expectations from the device's snapshot, after its earlier writes.

| Option | Result |
| --- | --- |
| Send the earlier writes with every batch | Quadratic. A cut-off prelude makes a device conflict with itself. Not built. |
| Keep the scratch copy on the leader between batches | Soft state, lost at each leader change, and a second protocol to rebuild it. Not built. |
| Record in the exchange while the prelude is short; otherwise the device fetches the pages and records | Chosen. It is linear and resumable. It costs pages only above 64 writes or 128 KiB. |

## What the simulation found
`tests/replica/simulation.rs` runs one device against a model of the servers. It found three faults within minutes, which no cluster test had.
1. A blocked write was released while its cancellation was in flight. Its old record then satisfied the `after` of later writes, which overtook earlier ones.
2. The retry of a write whose outcome is unknown was replayed on a snapshot that already included it.
3. A retry could require the entry that it replaced, and so itself.

A wrong guess: the first fix for 1 also retried such a write by itself. The application had already been told `Blocked`, and the stress test failed.
That test also showed that removing the guards of 0.1.0 had removed a rule which final rowids still need: after an insert is discarded, a
write that names its row must not commit by a plain retry.

## Cost of a long outbox
Python, a development build, `checked` writes, a loaded machine, one run. CPU time is the mean of 100 calls.

| | 10 to 110 queued | 10,000 queued |
| --- | --- | --- |
| An insert | 246 µs | 221 µs |
| A read of the newest 20 rows | 70 µs | 54 µs |
| Reopening and the first read | | 34, 56 and 45 ms |

After the outbox had drained, the directory held the cache and 4 KB more.
