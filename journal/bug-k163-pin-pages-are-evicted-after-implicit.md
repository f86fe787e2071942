# K163: a pin's pages are evicted after an implicit sync

Status: partly fixed. A page that was already resident when a pin came to need it is not protected, and neither are those of an own `strict` VACUUM.

## Found by
A model tester of the replica and outbox.

## Symptom
A pin's pages are evicted after an implicit sync.

## Cause
Only an explicit sync traced the pins.

## Fix
Every page of a reply with pins is protected until the next trace.

## Cost
Some other pages stay cached until then.

## Tests
In `testing/cases/`: `device/pinned_page_is_evicted_after_own_write`,
`history/pinned_query_is_evicted_after_a_write_moves_the_replica`.
