# A pool of replicas for servers

## Problem
A replica held 9 descriptors, so a process failed after about 100 volumes at a limit of 1,024. 500 calls of `connect` held 839 sockets. Four gunicorn workers on one
directory failed 371 of 400 requests with `ReplicaLocked`. With `auto_sync`, a read cost 1,300 µs of CPU time against 28.

## Descriptors

| Option | Result |
| --- | --- |
| Close and reopen single files behind `DeviceFile` | The lock still takes one descriptor for each volume. Without it, another process can change the files under a loaded state. Not built |
| Keep the lock through a memory mapping of its file | Works only on Linux. Not built |
| Let the engine unload its state | Every `lock()` could then fail. Not built |
| **Close a whole replica when the pool has its last handle** | Chosen. Reopening is the path that every restart tests |

A connection has settings and read tokens, but between transactions nothing that belongs to an open replica. So it holds an empty replica in memory
meanwhile. One value did belong to it: the data version by which a write skips the check of its earlier reads restarts with each opening, and is discarded.

## Processes

| Option | Result |
| --- | --- |
| One replica for all processes, with file locks or an owner process | The state is in memory, so this needs a protocol between processes, and an election. Not built |
| A directory for each process id | Each restart leaves a cache, a lease and perhaps an outbox. Not built |
| **The first unlocked slot of a directory** | Chosen. There are only as many slots as concurrent processes, and a new worker inherits a warm cache |

Slots are the default of the ORMs, and not of `connect`. An offline application must get `ReplicaLocked`, and not another replica without its queued writes.
A connection that reopens in another slot syncs first, so that its reads never go back.

A restarted worker would upload its predecessor's outbox anyway. That fails when the server scales down, or when no request names that volume again. So an open slot has a
marker file, and a thread tries the lock of each marked slot. Opening every slot would cost nine files each, for thousands of volumes. The marker has no fsync, because
Django opens a replica for each request by default.

The network runtime was a static that did not survive `fork`. Each process id now gets its own, so a server may load its application before it forks.

Four gunicorn workers with Django now answer 400 of 400 writing requests on one directory, also with `--preload`.

## Found by a second reader
- Any token took any slot. So the write of a revoked user committed under an administrator's name. The marker now names its device.
- Each new token kept a slot of its own: 90 tokens left 90 leases. A location now retains only its latest replica.
- 200 names of missing volumes left 200 directories. A failed first sync now deletes its empty replica.
- The marker was removed once a write was refused, so the next user got that slot, and could read and force the write. The marker also had no fsync, so a power loss could
  have the same effect. The owner is now a file of its own, which is synced only when it changes. A slot is skipped if its outbox has any write and its owner is another device or unknown.
- A retained replica kept its first token after the configuration file had a new one. A changed file now opens a new replica.

## Not done
Node.js, Kotlin and Swift have no pool and no `max_staleness`. For Node.js, `lazypage-api` would acquire a `PooledReplica` for each call, as Python's `ReplicaSource` does.
