# Journal

The journal records how the design came about, with the options, their figures and the wrong guesses. A file describes the time at which it
was written. The [documentation](../docs/README.md) describes the product as it is.

| Directory | Has |
| --- | --- |
| [`decisions/`](decisions) | One file for each design decision. They are listed below |
| [`results/`](results) | Measurements, reviews, and the lists of promises that were checked |
| [`results/full-size-0.4/`](results/full-size-0.4/full-size.md) | Where the time goes in the main job at full size, and the [work on the largest database](results/full-size-0.4/hot-volume.md), with scripts and patches |
| [`results/full-size-0.5.md`](results/full-size-0.5.md) | The same after the changes to memory, admission, balancing and prefetches |
| [`results/results-0.4.md`](results/results-0.4.md) | The figures of release 0.4.0, most of which were not measured again |
| [`bugs/`](bugs) | One file for each bug, with its state in line 3, and leads that have no test |

## Writes and conflicts

- [commit-protocol](decisions/commit-protocol.md): Each write gets one final outcome, although it can reach several leaders.
- [script-runner](decisions/script-runner.md): A private, patched SQLite records a transaction, and the server runs it again and compares.
- [checked-recording](decisions/checked-recording.md): The server records queued writes in the exchange that commits them.
- [hot-volume](decisions/hot-volume.md): `strict` writers queue for reservations, which are fairer than backoff.
- [write-retries](decisions/write-retries.md): A `checked` write with `retry` runs on the server's latest snapshot.
- [write-window](decisions/write-window.md): A device limits its writes in flight, and moves while writes are unrecorded.
- [transaction-reruns](decisions/transaction-reruns.md): An application's function runs again with backoff, and reserves after three losses.
- [write-cancellation](decisions/write-cancellation.md): Only the servers refuse a write; a device sends a cancellation under its id.
- [conflict-resolution](decisions/conflict-resolution.md): A resolution reruns the failed writes on a scratch copy, and queues those recordings.
- [superseded-assignments](decisions/superseded-assignments.md): A device's newer assignment wins over its failed older one.
- [unkeyed-dependencies](decisions/unkeyed-dependencies.md): Which writes depend on a refused one although their keys differ.
- [may-be-applied](decisions/may-be-applied.md): One field of every error says whether a failed write may have been applied.
- [portable-math](decisions/portable-math.md): All builds share one math library, and the server rebuilds old indexes.
- [erasing-deleted-values](decisions/erasing-deleted-values.md): Each commit overwrites deleted values with zeros.

## Row identity

- [final-rowids](decisions/final-rowids.md): A device assigns final rowids from a time tick, its own slot and a counter.
- [rowid-origins](decisions/rowid-origins.md): Each reserved rowid names the statement or trigger that it belongs to.
- [key-lists](decisions/key-lists.md): Each commit lists its keys, so the server can tell a replaced row from an updated one.
- [row-identity](decisions/row-identity.md): How the executor builds those lists, and how a device uses them.
- [token-source-rows](decisions/token-source-rows.md): Each SELECT reports the rows of its read token.
- [random-key-detection](decisions/random-key-detection.md): A second run with inverted random numbers shows which stored values are random.

## The device

- [device-state-machine](decisions/device-state-machine.md): A device's decisions are a state machine without I/O.
- [live-queries](decisions/live-queries.md): The leader matches commits against the b-tree cells that a query has read.
- [replica-pool](decisions/replica-pool.md): A server closes whole idle replicas, and its processes take slots of one directory.
- [device-store](decisions/device-store.md): A replica is two journals and a slot file, over five file operations.
- [partial-writes](decisions/partial-writes.md): An offline write marks missing pages as unknown, so that its edit is still shown.
- [assumed-keys](decisions/assumed-keys.md): A read checks the unique keys that such a write has assumed to be unused.
- [device-opening](decisions/device-opening.md): Where the time of an opening and of a committed write goes, and why both still miss their targets.
- [stored-view](decisions/stored-view.md): The pages of queued writes are cached in a file, so a long outbox is not replayed.
- [remote-sql](decisions/remote-sql.md): SQL without a replica takes the path of a native request, and a migration reserves its volume.
- [resident-page-revalidation](decisions/resident-page-revalidation.md): A wake learns which of its pages are valid without the whole list of changes.
- [import](decisions/import.md): An import reads a journal or a WAL itself, and never changes its source.

## A wake

- [wake-round-trips](decisions/wake-round-trips.md): Where the round trips of a wake go, and what each change saves.
- [wake-exchange](decisions/wake-exchange.md): What a device sends and fetches in a wake.
- [sync-with-write](decisions/sync-with-write.md): Only some writes carry a sync.
- [syncs-after-writes](decisions/syncs-after-writes.md): Which syncs and recordings after a write a device can do without.
- [early-rows](decisions/early-rows.md): A cold read returns the server's rows before its pages have arrived.
- [read-prediction](decisions/read-prediction.md): After a list, the device fetches the pages for that list's rows.
- [abridged-prefetch](decisions/abridged-prefetch.md): A miss takes few round trips even if the server cannot run its statement as it is.
- [reply-compression](decisions/reply-compression.md): How the pages of a reply, and the requests, are compressed.
- [photo-uploads](decisions/photo-uploads.md): What reduced the bytes that a photo's upload takes.

## Transport

- [transport-protocols](decisions/transport-protocols.md): Which protocol serves devices, browsers and the servers' own RPC.
- [first-flight](decisions/first-flight.md): A request travels with the handshake, under keys from HPKE.
- [handshake-randomness](decisions/handshake-randomness.md): A device takes its handshake's random values from the operating system, which saves a slow seeding.
- [lossy-links](decisions/lossy-links.md): Parity packets repair a loss without a further round trip.
- [datagrams-per-wake](decisions/datagrams-per-wake.md): Which datagrams a wake can do without.
- [dead-nodes](decisions/dead-nodes.md): A device tries a second node soon after one round trip of silence.
- [following-leaders](decisions/following-leaders.md): After one forward, a device sends its next write to the leader.
- [real-networks](decisions/real-networks.md): Dead addresses, proxies, cut flows, NAT rebinding and wrong clocks.
- [browser-http3](decisions/browser-http3.md): A browser's wake over HTTP/3.
- [tagged-formats](decisions/tagged-formats.md): Messages and records have tagged fields, so that they can grow.

## Bindings

- [connection](decisions/connection.md): The shell, the DB-API and the mobile bindings share one transaction state machine.
- [bindings](decisions/bindings.md): A DB-API write is based on the earlier reads of its transaction.
- [browser-client](decisions/browser-client.md): The browser runs the Rust client as coroutines, in one tab's worker.
- [nodejs-client](decisions/nodejs-client.md): Node.js shares the browser's calls, and runs only short reads on its event loop.
- [sqlite-vfs](decisions/sqlite-vfs.md): The VFS tells SQLite when the content under a connection has been replaced.
- [extension-row-changes](decisions/extension-row-changes.md): The extension recovers the rows of an offline COMMIT by comparing b-trees.
- [extension-read-ranges](decisions/extension-read-ranges.md): Such a COMMIT has read whole leaves, unless a narrower check has a proof.
- [extension-page-accesses](decisions/extension-page-accesses.md): The VFS reports a transaction's accesses, and the trace only narrows them.
- [extension-commit-cost](decisions/extension-commit-cost.md): What made a COMMIT of the extension slow, and the changes that removed it.

## The node

- [sandbox](decisions/sandbox.md): Untrusted SQL runs in worker processes, under limits.
- [shared-pages](decisions/shared-pages.md): Workers read pages from shared memory, and not over a socket.
- [shared-schemas](decisions/shared-schemas.md): One SQLite connection serves all volumes of a worker, and they share parsed tables.
- [script-split](decisions/script-split.md): The patched SQLite, its file format and the executor are separate crates.
- [connection-pool](decisions/connection-pool.md): SQLite connections are pooled by schema.
- [overload](decisions/overload.md): One controller admits requests, so that an overloaded node keeps serving.
- [volume-admission](decisions/volume-admission.md): A node admits requests by volume, and checks a write before it runs any SQL.
- [wake-admission](decisions/wake-admission.md): A busy volume admits a wake as a whole, and finishes it first.
- [follower-offload](decisions/follower-offload.md): A loaded leader makes every check, and has followers run a busy volume's prefetches.
- [prelude-cache](decisions/prelude-cache.md): A node keeps the effects of devices' unsynced writes, and serves a saturated volume's writes before their fetches.
- [request-batches](decisions/request-batches.md): Requests run in the rounds of their endpoint, while their code is in the CPU's caches.
- [quic-loop](decisions/quic-loop.md): One loop drives all connections of a QUIC socket.
- [node-cpu](decisions/node-cpu.md): Work that a node does not need to do.
- [work-per-wake](decisions/work-per-wake.md): The scripts of one wake, which of them a node can do without, and what sets the p99.
- [request-path-cpu](decisions/request-path-cpu.md): A node decodes a write's prefetch only after a refusal; what remains above the roofline.
- [worker-cpu](decisions/worker-cpu.md): Profiles of both fleets; a worker's messages are encoded once; what else was tried in workers, flushes and the build.
- [node-runtime](decisions/node-runtime.md): Experiments with the runtime and the build settings.
- [worker-homes](decisions/worker-homes.md): A job waits briefly for the worker that has its volume's statements, when memory is full.
- [worker-batches](decisions/worker-batches.md): The scripts of one prefetch are one job of a worker.
- [huge-pages](decisions/huge-pages.md): Huge pages for a node's heap, code and shared pages; other build settings that were tried.
- [ageing](decisions/ageing.md): One hour with small caches: idle threads kept freed memory, and gets grow with the data. The target's cost.
- [node-memory](decisions/node-memory.md): Why a node's memory kept growing, and the allocator settings that stop it.
- [idle-memory](decisions/idle-memory.md): An idle server returns its allocator's free memory.
- [attempt-progress](decisions/attempt-progress.md): Each attempt at a slow write keeps its work for the next one.
- [memory-sizing](decisions/memory-sizing.md): A node derives its memory settings from the machine or its cgroup.
- [cold-start](decisions/cold-start.md): What makes a node with empty caches slow.
- [speculative-runs](decisions/speculative-runs.md): A run that skips missing pages lets the node fetch them in parallel.
- [persistent-cache](decisions/persistent-cache.md): The disk cache survives restarts, keyed by the content hashes in the manifest.
- [outcome-index](decisions/outcome-index.md): A duplicate check descends one B-tree in each layer.

## Replication

- [raft-engine](decisions/raft-engine.md): Our own Raft state machine runs all groups in one loop.
- [raft-cpu](decisions/raft-cpu.md): The CPU cost of replication, and the time of a failover.
- [write-ahead-log](decisions/write-ahead-log.md): All groups of a node share one log, and so one fsync.
- [log-deltas](decisions/log-deltas.md): The log holds page deltas, which followers do not decode.
- [raft-recovery](decisions/raft-recovery.md): At every start, a node asks all other voters before it votes.
- [voter-demotion](decisions/voter-demotion.md): A leader demotes a silent voter, so that one dead node blocks no restart.
- [placement](decisions/placement.md): Replicas lie on a ring, and leadership follows load.
- [cpu-balancing](decisions/cpu-balancing.md): Leaders are balanced by CPU time, and the busiest shard stays.
- [sync-record](decisions/sync-record.md): A record in the machine's memory lets a restarted process rejoin with a majority.
- [zone-failure](decisions/zone-failure.md): A device learns its leader's successor, and each shard moves once at a failure and once at the return.
- [leader-handover](decisions/leader-handover.md): A leader that cannot serve hands over, unless its peers have the same fault.
- [zones](decisions/zones.md): Every rule counts failure domains in place of servers.

## Storage

- [periodic-snapshots](decisions/periodic-snapshots.md): A snapshot of each minute and hour costs two bytes of state.
- [change-feed](decisions/change-feed.md): A node compares b-trees when the feed is read, and the client names the columns.
- [forks](decisions/forks.md): A fork lives on its parent's shard, to which its name is delegated.
- [shard-log-and-checkpoints](decisions/shard-log-and-checkpoints.md): A checkpoint captures a shard by copy on write.
- [layer-deltas](decisions/layer-deltas.md): Layers store old page versions as reverse chains of deltas.
- [layer-reads](decisions/layer-reads.md): Summaries, lookups and the node's cache.
- [layer-compaction](decisions/layer-compaction.md): Tiers, garbage, and objects that small volumes share.
- [layer-upload-pacing](decisions/layer-upload-pacing.md): Compaction paces its uploads, to keep the commit latency low.
- [storage-cpu](decisions/storage-cpu.md): Caches by page version avoid repeated compression and layer probes.
- [shard-garbage-collection](decisions/shard-garbage-collection.md): Collection marks from a checkpoint, and sweeps by listing.
- [shard-rebuild](decisions/shard-rebuild.md): Object names have generations, so a rebuild cannot destroy its source.
- [request-budget](decisions/request-budget.md): A node's budget limits the early flushes, checkpoints and sweeps that S3 bills.
- [shared-objects](decisions/shared-objects.md): An object belongs to the shard in its name; forks share within it, and a backup owns copies.
- [backup](decisions/backup.md): A backup copies captured states and their objects; a restore is a rebuild that reads through to it.
- [lineage](decisions/lineage.md): A volume lists its earlier histories, so a name or an LSN is never taken for one.
- [storage-ownership](decisions/storage-ownership.md): Numbered immutable records give each prefix one owning cluster.
- [object-store](decisions/object-store.md): `lazypage store` keeps three copies without depending on the nodes.
- [store-readiness](decisions/store-readiness.md): An empty store is ready only when each object is in a second failure domain.

## Testing

- [history-checker](decisions/history-checker.md): An independent checker verifies the clients' histories against the promises.
- [checker-exemptions](decisions/checker-exemptions.md): What each checker accepts, and the near miss that must still fail.
- [simulation](decisions/simulation.md): Real consensus, placement and shard code runs deterministically from a seed.
- [write-path-simulation](decisions/write-path-simulation.md): The seeded simulation also runs real clients and nodes.
- [operations-simulation](decisions/operations-simulation.md): It also runs the operator's procedures.
- [exact-workloads](decisions/exact-workloads.md): Workloads whose result is known in every cell.
- [promise-check-in-ci](decisions/promise-check-in-ci.md): The promise check runs in CI, with a fixed history for its self-test.
- [fuzzing](decisions/fuzzing.md): Fuzz targets compile the private decoders without a change of the product.
- [sqlite-assertions](decisions/sqlite-assertions.md): The patches also run with SQLite's own assertions.
- [simulator](decisions/simulator.md): 40,000 real clients run on one machine, over emulated links.
- [peers](decisions/peers.md): How the comparison with Graft, Turso Sync and the Litestream VFS is made.
- [ci](decisions/ci.md): The checks run side by side.
