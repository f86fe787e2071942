# K642: the documented `docker run` gets a new `/dev/shm` at each start

Status: fixed in the manual

**Found by** a review of what the project assumes of its dependencies.

**Cause.** Docker mounts a new tmpfs there, so a restarted container has no sync record, and waits for all voters. Beside a dead machine, that halts shards.

**Fix.** The documented options mount the machine's `/dev/shm`. A subdirectory would be created for root, and the node could not write it.

**Tests.** `replication/k642_restarted_container_halts_shard` gives each process a mount namespace with a new `/dev/shm`, and applies the manual's mounts.
Its control omits them, and halts. Docker itself has not been run.
