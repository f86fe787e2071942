# K766: a killed worker's write belongs to the token from before a refresh

Status: fixed

**Found by** an independent test of the fix of K569. It is a regression against release 0.4.0.

**How it shows.** `refresh_token` returns a token of the same device with another table list. The worker queues a write with it, and is killed. The next worker has that very
token, but gets another slot, and the write is neither uploaded nor reported. Release 0.4.0 uploads it. By reading, the earlier token would upload it with its own
rights, and a refresh that changes the device name strands it too.

**Promise.** P12.1 and PY16. The guide says that the owner of a queued write is its token's device, access level and table lists.

**Cause.** `Entry::update_owner` in `crates/client/src/pool/entry.rs` runs only when the replica closes.

**Fix.** Each open replica of the pool observes its client's token. `set_token`, which a refresh also calls, writes the owner file before it returns.
A replica that opens again records the current token. An exclusive directory with another owner's writes keeps that owner.

**Rejected.** Writing the file before the next write: an open replica uploads its earlier writes with the new token too, and each write would need a check.

**Cost.** A replacement of the token reads one small file for each open replica of that client, and writes it if the device or the rights differ.
Opening a replica reads that file once or twice more.

**Test.** `python/k766_killed_worker_keeps_owner_of_earlier_token`, and `owner_file_follows_the_token_while_the_replica_is_open`.
