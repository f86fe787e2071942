# K150: KeepMine rewrote a write into SQL that could never run

Status: fixed

**Found by:** A model tester of the device's replica and outbox.

**How it showed.** The resolved write failed with `SqlError`, also when forced, and its original SQL was gone.

**Cause.** The replacements of a statement lacked its `bind`, or named the placeholder of a sequential table's row. A script that
failed for any reason was stored in place of the original.

**Fix.** A query binds the recorded values after the replacements. A statement that changes a placeholder's row keeps its SQL, and
must make the same changes. A rewritten script is stored only if it fails on the data, by a constraint or a conflict.
Otherwise the call fails with `InvalidArgument`, and the original stays.

**Tests.** The case `conflicts/resolution_rewrites_write_so_that_it_cannot_run`, and
`statements_after_a_pinned_one_keep_their_bound_values_counters_and_random_numbers`.
