# K163: a pin's pages are evicted after an implicit sync

Status: fixed

## Found by
A model tester of the replica and outbox.

## Symptom
A pin's pages are evicted after an implicit sync.

## Cause
Only an explicit sync traced the pins.

## Fix
The pages of a pin are among those that a sync declares or receives. These are protected until the next trace, or for two syncs.
Protecting only the received ones missed a page that was resident before the pin needed it.

## Cost
Some other pages stay cached until then. They count towards the cache size, but can exceed a cache of a few MiB.

## Tests
In `testing/cases/`: `reads/k163_resident_page_of_pin_is_evicted`, `reads/pinned_page_is_evicted_after_own_write`,
`reads/pinned_query_is_evicted_after_a_write_moves_the_replica`.
