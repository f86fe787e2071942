# K786: lookups of peers' names can take all blocking threads

Status: fixed

## Found by
Reading the other users of the pool after K785. It was not reproduced on a cluster.

## Cause
A connection attempt times out after 3 s, but its `getaddrinfo` keeps a thread of the bounded pool until DNS answers. Every channel then starts another.

## Fix
A lookup of a node's or store's name runs on a thread of its own, which then exits. An IP address needs none.
A shared limit was rejected: the lookups of one unresolvable name would delay those of all others.

## Limits
The S3 client still resolves its endpoint in the pool of the runtime that connects.

## Tests
`lookup_needs_no_thread_of_the_blocking_pool`.
