# K688: after the force of an unrecorded write that calls a random function, its dependent is refused

Status: fixed

**Found by** the case of K518. That case first used `randomblob` to exceed the limit of one write, failed, and was changed to a constant. This bug keeps the first input.

**Effect.** The dependent stays in the outbox with the error that it names a row which the first write has inserted, although that write inserts none. Nothing is lost.

**Cause.** A run lists the random values of only its first rows. One name stood for all others, and every dependent write counted as containing it.

**Fix.** That name now has the length of the shortest value, if it is at least 8. A write contains such a value only if it accesses that table, or states a value that is as long,
has 8 hexadecimal digits, or is binary.

**Case.** `outbox/k688_force_of_random_write_voids_dependent`.
