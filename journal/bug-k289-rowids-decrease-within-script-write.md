# K289: rowids decrease within one `script` write

Status: open

Found by a model developer, with the simulation's `sql` workload (seed 7149 of commit 2f19502). About 1 in 1,000 seeds
has a write whose later row has the lower rowid.

**Cause.** A statement inserts a row only on the server, and takes a surplus id above the one that a later statement has
shown.

**Fix.** Not attempted. Keeping the shown id and ascending ids conflict here.

**Tests.** None.
