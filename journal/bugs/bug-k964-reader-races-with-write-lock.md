# K964: a connection of the extension reads a COMMIT that is then refused

Status: fixed

**Found by** an independent test of the fix of K557: 5 reads during 1,500 refused COMMITs.

**Cause.** A reader hid awaited writes only if the write lock was held before it opened its view. A COMMIT could start in between.

**Fix.** A reader always hides them.

**Test.** `extension/reader_races_with_write_lock`. Without the fix, it fails only if it meets the race.
