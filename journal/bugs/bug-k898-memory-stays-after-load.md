# K898: a node's memory and threads stay after a load

Status: fixed

**Found by** a model tester who connected 4,000 watchers four times. The leader had 36 MiB before, and 466 MiB after 170 s of idleness.

**Cause.** Free memory stayed in the allocator. Periodic tasks kept blocking threads alive, since Tokio wakes those in turn and ends one only after 10 s.

**Fix.** An idle server [releases its free memory](../decisions/idle-memory.md). A blocking thread of the main runtime ends after 2 s.

**Tests.** `transport/memory_stays_after_load`, and `periodic_tasks_do_not_keep_the_threads_of_a_burst`.
