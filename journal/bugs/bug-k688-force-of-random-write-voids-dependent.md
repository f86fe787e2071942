# K688: after the force of an unrecorded write that calls a random function, its dependent is refused

Status: open

**Found by** the case of K518. That case first used `randomblob` to exceed the limit of one write, failed, and was changed to a constant. This bug keeps the first input.

**Effect.** The dependent stays in the outbox with the error that it names a row which the first write has inserted, although that write inserts none. Nothing is lost.

**Cause.** Not examined. The message is that of a void key, so a write without a recording probably counts as having chosen random keys.

**Case.** `outbox/k688_force_of_random_write_voids_dependent`.
