# The promises of the brief and the documents at commit bb9feb3
A source `[name]` is `docs/name.md`; `[README]` and `[CHANGELOG]` are README.md and CHANGELOG.md, and `[brief]` is the product brief. Durations and sizes are defaults.

## The brief

- B1 "Once a commit is acknowledged, it survives any single node crash and appears in every later snapshot." [brief]
- B2 "A commit is accepted only if its base snapshot is still the latest. Otherwise it is refused with no effect, and a retried commit is never applied twice." [brief]
- B3 "A read at snapshot N returns exactly the bytes as of N, never a mix of versions. An expired snapshot gives an explicit reset error." [brief]
- B4 "A client's snapshots never go backwards, and a sync includes every commit acknowledged before it began." [brief]
- B5 "During partitions or overload, commits and syncs may be delayed or refused, but never wrong." [brief]
- B6 Failure at scale: "300 writers on one hot database produce rejection storms in which retries starve each other." [brief]
- B7 Failure at scale: "A device offline for 500,000 snapshots needs a merged change summary, while garbage collection must not delete page versions that a sleeping reader still needs." [brief]
- B8 Failure at scale: "40,000 devices waking at 8 a.m. flood storage with page fetches and can let caches serve mixed versions." [brief]
- B9 The engine "lets phones, browser tabs and edge servers keep a strictly consistent local copy of a shared database while downloading only the pages they actually touch." [brief]
- B10 "A client asks what changed since its snapshot and gets back a compressed set of changed page numbers, not the data itself." [brief]
- B11 Scale: "6,000 databases, the largest 20 GB of 4 KB pages"; "Peak load is 3,000 commits per second overall, and up to 400 per second on the busiest database." [brief]

## G: Guarantees

These hold in all three write modes, while servers crash, pause, lose power or are partitioned, and while devices are killed, restored from a backup or cloned.

- P1.1 An acknowledged commit has been fsynced on two nodes, and is in every later snapshot. Limit: disks must honour fsync. [guarantees]
- P1.2 It survives crashes and power loss of any number of nodes. [guarantees]
- P1.3 It survives one disk that is lost, corrupt or an older copy, also while a third node is demoted. Limit: two lost disks halt the shard; two older copies are not detected. [guarantees]
- P1.4 A device that has seen a lost commit gets `VolumeRecreated`, and none of its queued writes is applied. [guarantees]
- P1.5 An object has two copies when it is first referenced, and normally a third a moment later. [guarantees]
- P2.1 Each commit is built on the snapshot just before it. [guarantees]
- P2.2 A refused write has no effect, and no late duplicate changes its outcome. Limit: `StaleSnapshot` is final for that base only. [guarantees]
- P2.3 A retry returns the first outcome, also from a restored or cloned device. Limit: outcomes last for the longer of `outcome_retention` and `lease` (45 d); an id supplied again after that is a new write. [guarantees]
- P2.4 An older outbox entry gets `OutcomeUnknown` and is not applied. Limit: for a `script` write queued before the first sync, the device's clock error must be 7 days less than that period. [guarantees]
- P2.5 A management request takes effect at most once. Limit: the last 16,384 per shard, and the last 1,024 changes of nodes and revocations. [guarantees]
- P3.1 A read returns its snapshot's bytes, from any node, cache, delta or revalidated page; so do rows that precede their pages. Limit: SQL also sees own queued writes; no defence against a malicious server or disk. [guarantees]
- P3.2 A summary lists exactly the pages whose version changed, even if its start has expired. Limit: a page written with the same bytes counts. [guarantees]
- P3.3 An expired snapshot gives `SnapshotExpired`. [guarantees]
- P3.4 A missing or damaged object gives an error, never zeros. [guarantees]
- P4.1 A replica never returns to an older snapshot. Limit: a restored one is at the backup's snapshot until it syncs. [guarantees]
- P4.2 A sync includes every commit that any client had seen before it began, regardless of clocks. Limit: an open transaction keeps its snapshot. [guarantees]
- P5.1 In a partition or overload, a call that cannot be served gets `Unavailable` or `Overloaded`, never a wrong answer. Its write stays in the outbox, and may still be applied. [guarantees]
- P5.2 A shard serves with two of three nodes; a node silent for 5 s is demoted and delays no restart. Limit: a death under 5 s before another restart needs `cluster recover`; a disk lost between a restart and the election may need `cluster force`. [guarantees]
- P6.1 Every sync leases its snapshot for `lease` (45 d) or until the device moves on, and GC keeps every page version that it needs. Limit: revocation; exports and commands without `--replica` take none; a copy has none until its first sync; a disk image can release the original's. [guarantees]
- P6.2 A jump of the wall clock expires nothing. [guarantees]
- P7.1 A write is durable in the outbox before it is sent. Limit: a lost device or restored backup lacks later unsent writes. [guarantees]
- P7.2 It leaves the outbox only when applied, or when the application has been told that it was not. Limit: an `unknown` write may have been applied. [guarantees]
- P7.3 Only the servers refuse a write, so the answer holds for every copy of the replica. Limit: a backup may list as refused a write retried since; `find_outcome` finds that retry, and another is safe. [guarantees]
- P7.4 A device's writes take effect in order, and one that depends on a refused write is blocked. [guarantees]
- P7.5 Of all retries and resolutions of a write, from all copies, at most one commits. [guarantees]
- P7.6 The next sync cancels a discarded write, or reports it committed if another copy sent it first. Limit: a `read` token cannot cancel. [guarantees]
- P8.1 A write whose data has changed is refused, unless the caller named `script`, `retry` or `force`. Limit: only what the transaction or its `based_on` token read or changed; a value changed back is no conflict; no order without `ORDER BY`. [guarantees]
- P8.2 An UPDATE conflicts if its row was deleted and the rowid reused. Limit: a new row with all values equal may be missed. [guarantees]
- P8.3 Each value that a commit overwrites was seen by its local run or shown by a conflict; a resolution stores the chosen values. [guarantees]
- P9.1 A `checked` write inserts, deletes and assigns exactly the rows, values and rowids of its local run, and of plain SQLite on the previous snapshot, or is refused. Limit: keys of sequential tables. [guarantees]
- P9.2 A read never silently omits one of the device's own writes. Limit: it fails if such a write cannot run on the device. [guarantees]

## W: Write modes, read tokens, conflicts, rowids

- W1 A `strict` write gets `StaleSnapshot` if any other commit came first. Limit: one commit per round trip on a volume. [write-modes]
- W2 The default mode is `strict` online, and `checked` when queued or with a `submit` token; `script` applies only by name. [write-modes]
- W3 A `script` write runs on the latest snapshot. An UPDATE or DELETE of no row there, or a `bind` without a row in any mode, is a `Conflict` unless `optional`. A parameter without a value is an error. [write-modes]
- W4 All statements of a script form one commit, even with BEGIN, COMMIT or VACUUM. [write-modes]
- W5 A write `based_on` a read token gets `Conflict` in every mode if any result has changed, also after syncs, restarts and with `retry`. [write-modes, rust-client]
- W6 Several writes on one token do not conflict with each other. Limit: any other write of the device counts as a change. [write-modes]
- W7 `checked` compares all rows that each statement returns (write skew, phantoms): in order with `ORDER BY`, also a view's, or `bind`; otherwise as a multiset. Limit: the report shows 100 rows or 10 KiB. [write-modes]
- W8 `checked` compares assigned columns, and every value of inserted and deleted rows, also through triggers, cascades and REPLACE, and in WITHOUT ROWID, FTS and R*Tree tables. [write-modes]
- W9 Two devices that assign different columns of a row both commit; two that assign one column conflict, even with one value. Limit: the whole row is compared in FTS and R*Tree tables, and if the rowid may have been reused. [write-modes]
- W10 `checked` conflicts if a constraint's result differs, also at COMMIT, or if a new foreign key value names a reused rowid. [write-modes]
- W11 `checked` DDL conflicts if a definition that it changes, the rows that it drops or copies, or a `user_version` or `application_id` that it sets has changed. [write-modes]
- W12 An added column, index or table causes no conflict. Limit: a deleted, replaced or copied row with a non-default value in the column, or a new trigger or cascade that changes rows, conflicts. [write-modes]
- W13 A volume refuses a script below its minimum `user_version` with `SchemaOutdated`, also when retried or forced. [write-modes]
- W14 A refused write blocks later ones that use its rows, rowids, keys or changed tables, and any with `requires_earlier_writes`. [write-modes, rust-client]
- W15 `'now'`, `random()`, `randomblob()`, the time zone, `last_insert_rowid()` and `changes()` are equal on device and server. A setting applies on the server too, or its statement fails. [write-modes]
- W16 Foreign keys are on by default; DROP TABLE cascades only after an explicit `PRAGMA foreign_keys = ON`. [write-modes]
- W17 In `checked` and `script` mode, a new rowid is final on the device, unique among replicas, below 2^53 and increasing on each. Limit: not consecutive; a taken id, as after cloning, gives `Conflict`. [write-modes]
- W18 A row of a sequential table gets the next number at commit; a later write with its negative placeholder is refused. Limit: only `script` mode can copy the number in the transaction. [write-modes]
- W19 `list_conflicts` lists each differing row with `base`, `mine`, `theirs` and its cause, including rows of reads, triggers and cascades. Writes on one row are one conflict. Limit: 100 rows of a query. [rust-client]
- W20 `KeepMine` changes only rows matched on the device, and no unlisted row; `KeepTheirs` omits the listed assignments and deletes; `Values` stores its values. Other changes are kept. [rust-client, CHANGELOG]
- W21 A resolution applies only while the rows are as listed; otherwise `Conflict`. Limit: `InvalidArgument` for restoring a deleted row, a value overwritten by a trigger, or over 5,000 rows or 500 KiB. [rust-client]
- W22 If two copies resolve one conflict differently, the first commits and the other becomes `Unknown`. [rust-client]
- W23 `retry_write` keeps the expectations and requeues blocked writes; `force_write` overwrites. Limit: a write that names a row of a discarded insert can only be forced, and not if that insert was `Strict`. [rust-client]
- W24 With `retry`, a write runs until it commits, `Strict` in a fair queue. `reserve` delays all other writers until the commit. Limit: a reservation ends with its leader. [rust-client]
- W25 `journal_mode = OFF`, another `page_size`, ATTACH and VACUUM INTO are refused. VACUUM shrinks the volume. Only pages whose bytes changed are committed. [write-modes]

## L: Local SQL

- L1 A read sees the snapshot plus every own queued or acknowledged write, or fails with `NotResident`; never the older rows. `confirmed_only` reads the snapshot alone. Limit: a `Script` write whose guard fails is only counted in `missing_write_count`. [local-sql]
- L2 After a sync, pinned pages are resident and never evicted, for pins of any size; a failed pin is in `failed_pins`. [rust-client, CHANGELOG]
- L3 With only SELECTs pinned, an offline INSERT, or an UPDATE or DELETE of a pinned row, shows at once. Limit: 256 extra pages plus the query's count, the first 4,096 rows, no newly joined row. [local-sql]
- L4 An offline write that needs a missing page is queued and commits as usual; the tables that it may write are unreadable offline. Limit: a `Strict` write fails with `NotResident`. [local-sql]
- L5 A UNIQUE or foreign key check that needs a missing page runs on the server, where a failure is a `Conflict`. [local-sql]
- L6 Offline, `integrity_check`, `quick_check` and `dbstat` fail with `NotResident` if a queued write ran without some page. [local-sql]
- L7 `foreign_keys`, `defer_foreign_keys`, `recursive_triggers`, `case_sensitive_like`, `query_only` and their like work as in SQLite, and affect no other handle. [local-sql]
- L8 Tuning pragmas such as `synchronous` change no result, and a queued write is always durable. [local-sql]
- L9 Any other pragma that sets state, a temporary table, and a call with only pragmas are an `SqlError`. So is an application function or collation in a write that is not `Strict`. [local-sql]
- L10 Reopening replays fewer than 64 writes. The file `view` is emptied once the outbox drains, and rebuilt if damaged. [local-sql]

## C: Clients

- C1 Opening a replica uses no network, and fails with `ReplicaLocked` if its directory is open. [rust-client]
- C2 A sync is atomic: if cut off, it leaves the old snapshot usable and keeps the pages that arrived. [rust-client]
- C3 A query that needs pages costs one round trip, and so does `sync_and_query`. Limit: pins above 512 pages or 4 KiB of SQL add round trips. [rust-client]
- C4 A replica with a snapshot or pin never moves before its pages arrive. Limit: after early rows, going offline waits for the pages up to 2 s without progress; if the link fails, the query is unreadable offline. [rust-client]
- C5 Recent queries (24, of up to 256 pages) are resident after a sync until evicted. `download_volume` fetches every page, and resumes. Limit: it needs a cache of the volume's size. [rust-client, python]
- C6 An expired token calls the refresher, and the call continues, also with many requests in flight. [rust-client, CHANGELOG]
- C7 A refusal that `execute` returns leaves the outbox, and is not applied after a power loss; any other stays, with SQL and parameters, until the application acts. [rust-client, CHANGELOG]
- C8 A write that the servers or the token do not permit is refused by itself, and the sync continues. After a refused token, a sent write stays `Queued`. [rust-client]
- C9 A supplied transaction id keeps its outcome, also a refusal or discard. Limit: after `SnapshotExpired` it runs again, still applied once; a result above 8 KiB returns `is_truncated` without rows. [rust-client, storage]
- C10 `begin_read` keeps one snapshot, whatever syncs happen. [rust-client]
- C11 The upload of a parameter of 16 KiB or more resumes after a lost connection or restart, and a retry or resolution resends no chunk. It waits on disk. Limit: 128 MiB per write. [rust-client]
- C12 A background write delays only later writes that depend on it or query its tables. [rust-client]
- C13 A `Strict` commit of any size takes bounded memory, and its upload survives a restart; a stale one is refused before the upload. [rust-client]
- C14 After `SnapshotExpired`, a sync keeps unchanged pages and the outbox. Limit: a write queued without its pages is refused, and can be forced. [rust-client]
- C15 One sync reports `VolumeRecreated`, the next discards all pages, and queued writes become `Unknown`. [rust-client]
- C16 On a full device disk (`Io`), nothing durable is lost and no acknowledged write is applied again. [rust-client]
- C17 A damaged cached page is fetched again, a damaged index empties the cache, a torn last record is dropped, and other damage to state or outbox is `Corrupt`. [rust-client]
- C18 A DB-API write raises `ConflictError` if the transaction's earlier reads changed, even through a `sync()`. Reads between `BEGIN` and the first write see one snapshot. Limit: 20,000 distinct queries; a repeated query replaces its result. [python]
- C19 DB-API factories, adapters, converters, functions, collations and exception classes work as in `sqlite3`. Limit: DDL and `executescript` need a `commit`; a failed `commit` ends the transaction; no ATTACH. [python]
- C20 After `StaleSnapshotError` or `ConflictError` nothing was applied; after `UnavailableError` with a `transaction_id` the write is still queued. [python]
- C21 SQLAlchemy, Alembic and Django work on a volume, and sync before each transaction. An object of a sequential table gets its number at commit. Limit: not with `bulk_create`; a `checked` transaction with `__regex` cannot write. [python]
- C22 Python threads may share a `Client` and `Replica`; blocking calls release the interpreter lock. Limit: no use after `fork`. [python]
- C23 Text that is not UTF-8 keeps its bytes (the DB-API raises); in the browser, an integer beyond 2^53 is a `bigint`. [python, browser]
- C24 Browser writes are stored in call order before any network wait, and survive a killed tab. Limit: a `strict` write that waited for pages is requeued as `checked`. [browser]
- C25 A browser call that waits for the network delays no read of resident pages. [browser]
- C26 `subscribe()` syncs after another device's commit, a queued write and an outage; every tab gets `change`. [browser]
- C27 Without persistent storage, an offline write fails with `StorageNotPersistent` unless `allowEvictableOutbox`; without OPFS, opening fails. `queue` with an outdated read token throws `Conflict` and queues nothing. [browser]
- C28 When the owning tab closes, reloads or freezes, another takes over, and no write is applied twice. Limit: an owner suspended without `freeze` causes `Unavailable` after `callTimeoutMs`. [browser]
- C29 Kotlin and Swift expose the Rust client; `setOffline(true)` makes waiting calls return at once. Limit: not run on a phone; Swift is not compiled. [mobile]
- C30 Every client passes the offline day: each edit shows at once, exactly one conflict is listed, and the outbox ends empty. [bindings/conformance/README.md]
- C31 In the extension (SQLite 3.40 or later), a transaction reads one snapshot with all queued writes; COMMIT returns once durable on the servers, or offline once queued. [sqlite-extension]
- C32 A stale COMMIT gives `SQLITE_BUSY_SNAPSHOT`, and a missing page or expired snapshot `SQLITE_IOERR_READ`; both roll back. Connections of a replica share a write lock. [sqlite-extension]
- C33 A stale offline COMMIT is listed with its row changes, and resolving queues them as a `checked` write. Limit: its reads are not checked. [sqlite-extension]
- C34 `mine` renumbers a taken rowid with its declared foreign keys, and reports it. It is refused if another column or script has that number, or the application chose the key. [sqlite-extension]
- C35 An offline COMMIT fails if it cannot be stored as rows: schema, virtual table, header, missing page, or after a queued script. [sqlite-extension]
- C36 `lazypage_submit` uses the connection's pragmas, and is refused with a temporary trigger, a shadowing temporary object or a setting that it would ignore. [sqlite-extension]
- C37 Exit codes: 2 usage, 3 stale and 5 conflict (nothing applied), 4 reset, 6 unavailable, 7 token, 8 unknown outcome, 1 others. `--json` prints one JSON value, also on failure. [cli]
- C38 `sql` syncs and runs its statements as one transaction; `--offline` uses no network; `--no-sync` keeps the snapshot. [cli]
- C39 On piped input, the shell rolls back a failed statement's whole transaction, continues, and exits with the first error's code. A piped `.dump` is restored as one commit. [cli]
- C40 If another file in a replica's directory has a name that a replica uses, the command fails and changes nothing. [cli]
- C41 `sync` advances and exits 5 while a refused write remains; `outbox resolve` exits 5 if `theirs` has changed. [cli]
- C42 `page commit` is one strict commit; gaps and truncated, regrown pages read as zeros. `changes` lists the pages written in (A, B], truncations included. Limit: B must be retained. [cli, storage-format]

## O: Operator

- O1 One machine down has no effect; its replicas move after 30 s. Limit: that needs a fourth machine. [operations, replication]
- O2 A cluster restarts by itself once all machines are up, and shards serve without the metadata group. [operations, replication]
- O3 On SIGTERM a node hands over its shards. In a rolling restart that waits for `/health/ready`, no call fails. [operations]
- O4 A node with an empty, corrupt or older disk refills from the others under its id. `--bootstrap` is refused on a directory with data. Limit: it must not be used after a disk loss. [operations, replication]
- O5 A node whose log write or fsync fails exits, and acknowledges nothing more. A torn last frame is dropped; otherwise damaged segments become `.corrupt`. [replication]
- O6 An election starts about 1 s after a leader's silence; a leader steps down after 0.8 s without a majority or 10 s of stalled disk; a returning node disturbs nobody. [replication]
- O7 A node is ready only once it votes in all its groups. A recovery stalled for 5 s shows with its reason in the log and `cluster status`. [operations, replication]
- O8 A new machine receives shards, leaders and objects without a restart of the others. New addresses of a node are recorded, unless its id still runs at the old ones. [operations, replication]
- O9 `drain` and `remove` return when the data has moved, and can be interrupted and repeated; `remove` works on a dead machine. Limit: three nodes and two stores must remain; a drain waits for a replica that is down. [operations, replication]
- O10 `cluster recover` returns when every shard serves, loses no acknowledged commit, keeps volume ids and can be repeated; the lost node may return. Limit: no other disk may be an older copy or lost. [replication]
- O11 `cluster recover` is refused while the named node answers, and fails while another node of its groups does not. [replication]
- O12 After two lost disks a shard halts unless the third has everything. `cluster force` makes it serve with new volume ids; the others rejoin, and devices keep outboxes. Limit: commits and leases are lost; refused without a checkpoint. [replication]
- O13 `cluster rebuild` recovers names, LSNs, content, outcomes, named and hourly snapshots, deleted volumes and revocations, under new volume ids. Limit: leases and commits after the checkpoint (normally 30 s) are lost. [storage]
- O14 A rebuild verifies every needed object, names each unrecovered volume and exits 1, deletes no object of that shard, and can be repeated. [storage, operations]
- O15 A rebuild on a running cluster's prefix fails and changes nothing; `--dry-run` is safe there; `--force` fences the owner. Limit: a 0.1.0 cluster obeys neither. [storage]
- O16 `back-up-volumes` exports each volume consistently while the cluster serves, writes `SHA256SUMS` last, and exits nonzero if one fails. Limit: volumes are exported at different times. [deployment]
- O17 `restore-volumes` verifies all checksums first, never changes an existing volume, names failures, continues, exits 1, and can be rerun. [deployment]
- O18 A restore keeps names, content, page size, `require-user-version`, revocations and, with the saved keys, tokens. Limit: later commits and history are lost; a raw volume cannot be imported. [deployment]
- O19 An import is one commit at LSN 1; after an interruption nothing is visible, and a repetition within a day sends only missing or changed parts. It only reads its source. [cli]
- O20 Any page size, encoding or `auto_vacuum` mode up to 1 TiB imports, and the export is identical. Truncated, encrypted and compressed files and dumps are refused. Limit: pages are not checked. [cli]
- O21 An import of a WAL file, a hot journal or a file in use gives one committed state, with every committed WAL transaction. Limit: refused if opened and changed meanwhile, or locked for 5 s. [cli]
- O22 An export replaces its file atomically, and on Linux never leaves a temporary file. Limit: it takes no lease. [cli]
- O23 `volume delete` frees the name; devices get `VolumeNotFound` and keep their writes. `undelete` within 7 days keeps id, snapshots, leases and outcomes, and devices continue. Limit: `VolumeExists` if the name is taken. [storage]
- O24 `--purge` destroys a volume, and its objects are deleted after the next checkpoint. [storage]
- O25 `volume restore --to N` makes a new commit with N's content, and outboxes stay valid. The `lsn` of `volume info` is linearizable. [cli, operations]
- O26 The head, snapshots superseded within 15 min, and leased, named and hourly (7 d) ones are readable. Any other gives `SnapshotExpired`, and never comes back. Limit: expiry can be late, never early. [storage]
- O27 `lease revoke` and `device revoke` free leased space. GC frees replaced layers, purged volumes, expired staged values, uploads idle for 24 h and crashed leaders' output. Limit: `gc` spares a base of 4 MiB or more with at most 5% garbage. [storage]
- O28 A crash or change of leader during a flush, compaction, checkpoint or sweep leaves only unreferenced objects; a deposed leader's sweep deletes nothing needed. [storage]

## S: Object storage

- S1 While object storage is down, commits and syncs continue, and cached pages stay readable. Limit: `Overloaded` at 256 MiB of tails (commits) or 512 MiB of log (syncs); other reads and staging get `Unavailable`; a restarted node waits. [storage]
- S2 A storage failure of 3 s shows under `storage_faults`. Read, flush, checkpoint, ownership and store write faults give a 503 on `/health/ready` that names them. [storage]
- S3 A second cluster on an owned prefix refuses to create a volume. Limit: `disable_conditional_put` with simultaneous starts. [storage, object-storage]
- S4 A copy of the nodes' disks started beside its cluster is fenced, and deletes no object. Limit: if the original is silent for 6 s, the copy replaces it. [storage]
- S5 No put overwrites an object; a taken name succeeds only with the same content. [storage]
- S6 S3 failures and throttling are retried for twice `timeout` (60 s). Nodes need only put, get, single delete and list. Limit: read-after-write consistency; versioned buckets need a lifecycle rule. [object-storage]
- S7 Without `use_credential_chain`, a node reads no ambient credential source; endpoint and region always come from the configuration. [object-storage]
- S8 A `lazypage store` put goes to three stores, and is acknowledged after two fsyncs. Limit: one, if only one store is active; 250 MiB. [object-storage]
- S9 A get verifies each 4 KiB block, and a slow, failed or corrupt copy leads to the next. [object-storage]
- S10 "Not found" and listings need every store's answer, except one dead for 45 s; otherwise they fail. Limit: two dead stores stop GC. [object-storage]
- S11 A lost, replaced or corrupt store disk is refilled without an operator. Repair drops a copy only after three other stores verified theirs. [object-storage]
- S12 A new store receives its share; with four or more, a dead store's copies are rebuilt. An object that returns after a missed delete is collected again. [object-storage]

## A: Security

- A1 Every connection uses TLS 1.3 and every request a signed token; neither can be turned off. Limit: hints, `/metrics` and `/health/*`. [security]
- A2 Only the owner can read generated key files. The certificate that devices see is not accepted between servers. Limit: `peer.pem` gives full access; no encryption at rest. [security]
- A3 A token works only on its volumes, and `read` cannot write. Limit: it reads every page, free ones included. [security]
- A4 `submit` permits only `checked` and `script` writes: no pages, DDL, ANALYZE, `user_version`, or switching off foreign keys, triggers or CHECK constraints. [security, write-modes]
- A5 Volume, snapshot and lease management need `admin`, and the cluster needs volume `*`. Limit: info, log and snapshot list need `read`. [security, protocol]
- A6 A token with table lists makes only the listed changes; REPLACE and FTS commands need `delete`, an upsert `update`. Limit: not reads, triggers or cascades. [security, write-modes]
- A7 A `read` or `submit` token gets `SnapshotExpired` for snapshots before its device's first sync; a device silent for `lease` counts as new. [storage]
- A8 Nodes refuse a token that is expired, above 8,192 bytes or its key's level, has `exp` in milliseconds, `nbf` over 60 s ahead, or lacks a required `aud`. [security]
- A9 `device revoke` refuses all tokens of that name within a heartbeat (500 ms), and succeeds only once object storage has it. `device restore` undoes it. [operations, configuration, cli]
- A10 Token keys reload every second and the browser certificate every 2 s; `remove-issuer` invalidates that key's tokens. [security]
- A11 Certificates rotate by rolling restarts. A device that cannot verify one gets `Unavailable` and keeps its outbox; a wrong device clock prevents no connection. [security]
- A12 A first flight is encrypted to a key that is only in node memory, and erased within 7 days. All other traffic has forward secrecy; `post_quantum = true` sends no first-flight request. Limit: `peer.pem` obtains current keys. [security]
- A13 A node refuses reservations, staging, subscriptions and administration in a first flight. With an erased key, the request is resent after the handshake. [security]
- A14 A node accepts a first flight once, within 30 s. A replay to another node commits nothing twice, changes no lease, and reveals only the reply's length and timing. [security]
- A15 The sandbox refuses ATTACH, extensions, VACUUM, temporary objects, and direct writes to `sqlite_schema` or shadow tables. [write-modes]

## F: Formats, upgrade, compatibility

- F1 Every stored format has a version; an unknown one is refused by name, and never overwritten. Limit: an import's resume file is replaced; client, node and store configurations have none. [formats]
- F2 A protocol mismatch gives `UnsupportedVersion`; a 0.1.0 device keeps its outbox. [protocol, CHANGELOG]
- F3 All data of 0.1.0 opens, including `r1.` read tokens. Limit: all servers must stop; no mixed cluster or downgrade; some `[tuning]` keys must be removed. [CHANGELOG, formats]
- F4 Opening converts a 0.1.0 replica, and each queued write is applied at most once. Limit: some are refused with their SQL; one with a provisional rowid cannot be forced. [rust-client, CHANGELOG]
- F5 A shard replica that meets an unknown command version stops applying and answers `Unavailable`; a store with an unknown header version does not start. [storage, object-storage]
- F6 An unknown key or version in `cluster.toml` is refused. [configuration]
- F7 An exported file is plain SQLite. [formats]
- F8 The tutorial gives the output shown, and the examples of the client pages run in order. [tutorial, cli, python, rust-client]

## R: Limits, resource bounds, timeouts

- R1 A call fails with `Unavailable` (exit 6) after 30 s without progress. [rust-client, cli]
- R2 Any node accepts any request. A client tries every endpoint and address, falls back from QUIC to HTTPS, and survives a change of its address. Limit: no failover after the first frame. [protocol]
- R3 A server script gets `LimitExceeded` above 2 s of CPU (also inside one function), 128 MiB of memory, 1 MiB of rows, 64 MiB of changed pages, 256 MiB of temporary files, or a 16 MiB value or script. Limit: large parameters and `admin` reservations raise them. [write-modes]
- R4 Queries and scripts cannot exhaust a node's memory: all share `request_memory_bytes`, then `Overloaded`; one volume takes at most half of it and of the workers. [CHANGELOG, architecture]
- R5 A node's memory is `memory_cache_bytes` plus `request_memory_bytes` plus unflushed writes and connections. [operations]
- R6 Devices take turns on a volume, so scripts cannot starve its other writers. [architecture, CHANGELOG]
- R7 A cache miss does not stall a volume's other writes. Limit: a reserved migration, or a script whose pages are evicted twice. [guarantees]
- R8 Reservations are granted in order, only to a connected device, for at most 3 s. Limit: 60 s and renewable for an administrator. [architecture]
- R9 An overloaded node refuses new connections and finishes admitted wakes; a request that waited 3 s gets `Overloaded`, and a started one is not refused for load. Limit: throughput falls far above capacity. [architecture, README]
- R10 Before authentication a node allows 8,192 handshakes, 65,536 connections per protocol, 64 requests each, 512 MiB of requests, and 3 times the received bytes to an unproven address. Limit: not per address. [security]
- R11 A message is at most 32 MiB before and after decompression, and 128 MiB decoded. [protocol]
- R12 Above 10,000 leases per device and volume, 10,000 named snapshots or 64 unfinished uploads, the call gets `LimitExceeded`; no lease is evicted. [storage]
- R13 Staged values survive a change of leader, last 14 days, and are verified by digest. Limit: 256 MiB per device and volume (dropped), 4 GiB per volume (`Overloaded`). [storage]
- R14 A replica's cache holds 256 MiB. Limit: pinned pages do not count. [rust-client]
- R15 The cost of a write, a read and reopening does not grow with the outbox, nor the layers per read with a volume's history. [CHANGELOG, storage]
- R16 Import and export stream in bounded memory. [cli]
- R17 A cluster supports 1,024 nodes, 4,096 shards and 10,000 revoked devices; a volume has 65,536 rowid slots, and then reassigns the longest silent. [replication, storage]

## Where the documents promise less than the brief

Limits that narrow the brief:

- N1 (B2) Only `strict` refuses a write made on an old snapshot. `checked`, the default offline and with `submit`, runs it again on the head; `script`, `retry` and `force` can overwrite unseen changes. [write-modes, guarantees]
- N2 (B2) Conflict checks miss a value changed back, unassigned columns, reads without a token, and the reads of a resolved extension COMMIT. A killed tab's `strict` write becomes `checked`. [guarantees, sqlite-extension, browser]
- N3 (B2) "Never applied twice" ends after 45 days for a supplied id, and may depend on the device's clock (P2.4). A write can end as `Unknown`. [guarantees]
- N4 (B1) One failed node can halt a shard until an operator acts (P5.2), and one lost disk can require `cluster force`, which may lose acknowledged commits. With one active store, an object has one copy. [guarantees, object-storage]
- N5 (B1, B4) Beyond one crash, force, rebuild, a backup restore and two rolled-back disks lose acknowledged commits; servers do not detect the last. [replication, storage, deployment]
- N6 (B3) A SQL read includes uncommitted own writes by default. A retained snapshot before a device's first sync is reported as expired. [guarantees, storage]
- N7 (B4, B9) A restored replica goes backwards until it syncs. A read without a sync is as old as the replica, even after its own `checked` commit. [guarantees, rust-client]
- N8 (B6, B11) `strict` gives one commit per round trip, so 400 per second on slow links needs another mode. Contended `checked` writers keep conflicting and slow their node. [README, performance]
- N9 (B7) A sleeper is protected for 45 days only. Copies, exports and commands without a replica have no lease; a disk image can release the original's; force and rebuild drop leases. [guarantees, storage]
- N10 (B8) With empty caches some of the 40,000 wakes fail, and far above capacity throughput falls. [README]
- N11 (B9) Nothing has run on a phone, Swift is not compiled, and only Chromium is tested. Pins and read prediction fetch untouched pages. [mobile, browser, local-sql, rust-client]

Contradictions between documents:

- X1 [storage] says that a clone cannot release another's lease; [guarantees] P6 says that a disk image can.
- X2 [operations] needs no action when one machine is dead and another restarts; [guarantees] P5 needs `cluster recover` if they are under 5 s apart.
- X3 [guarantees] P1 names only two older copies as undetected, and says two lost disks halt a shard; in [replication], an older copy plus an empty disk also loses commits undetected, and a group with two lost disks may continue.
- X4 [guarantees] P1 gives a referenced object two copies; [object-storage] acknowledges one with one active store.
- X5 [guarantees] P7 says that only servers refuse a write; in [rust-client], the replica refuses with a `read` token.
- X6 [guarantees] P7 orders all writes of a device, and P2 always returns the first outcome; in [rust-client], later writes pass a background write, and an id runs again after `SnapshotExpired`.
- X7 [python] and [sqlite-extension] move the snapshot with the replica's own commits; in [rust-client] and [CHANGELOG], a `checked` commit does not.
- X8 [write-modes] permits temporary tables, `auto_vacuum` and `optimize` in `strict` mode; [local-sql] makes them an `SqlError`, as [cli] does temporary tables. [browser] both refuses temporary tables and keeps them in memory.
- X9 [write-modes] refuses `journal_mode = OFF` and reports the mode in effect; [local-sql] stores `journal_mode` and reads it back.
- X10 [write-modes] lets a script include VACUUM, and its sandbox refuses VACUUM.
- X11 [configuration] promises a checkpoint at most 30 s after a change; in [storage], those of a large shard are rarer, so a rebuild can lose more.
- X12 [operations] makes a node unready while object storage refuses its requests; [storage] keeps it ready if listing, deleting or compaction fails.
- X13 [CHANGELOG] says that a revocation takes effect at once; [operations] at the next heartbeat.
- X14 At an upgrade, only [CHANGELOG] refuses the retry of a conflict, and only [rust-client] a `Checked` write whose snapshot the replica had left.
- X15 [formats] gives store messages version 2; [object-storage] version 1.
- X16 [CHANGELOG] says that the client compiles for Windows; [rust-client] calls its default feature `native` Unix only.
- X17 [security] says that only the owner can read the keys; [deployment] makes them readable by a group.
