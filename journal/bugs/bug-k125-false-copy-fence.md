# K125: healthy nodes fence themselves as a copy

Status: fixed

**Found by** three model testers, of replication, storage and operations. It needed 1,024 metadata changes, and a
returning node or store. The fenced nodes kept their leaderships.

**Cause.** Start ids shared the window of change ids, and a deleted marker could return.

**Fix.** The topology has its own list of start ids, with those of predecessors. Retries share an id. A fenced node
passes on its leaderships.

**Cost.** 10 bytes of topology per process start, for the last 16,384 starts.

**Tests.** `replication/returning_node_fences_itself`, and `returning_store_fences_healthy_node*` in consensus, storage
and operations.
