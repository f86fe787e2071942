# K642: the documented `docker run` gets a new `/dev/shm` at each start

Status: fixed in the manual, and not run

**Found by** a review of what the project assumes of its dependencies.

**Cause.** Docker mounts a new tmpfs there, so a restarted container has no sync record, and waits for all voters. Beside a dead machine, that halts shards.

**Fix.** The documented options mount the machine's `/dev/shm`. A subdirectory would be created for root, and the node could not write it.

**Tests.** None: CI cannot run a container.
