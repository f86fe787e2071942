# K268: keeping theirs drops other rows of a `script` write of 0.2.0

Status: fixed

Found by a model tester of the operator's tools. One of two updated rows conflicted. The other was listed as a side
effect, and `theirs` dropped its edit.

**Cause.** The comparison read the device's changes from samples, which 0.2.0 did not keep for `script` writes.

**Fix.** Without an expectation, it reads the recorded list of changes.

**Tests.** `upgrade/upgrade_keep_theirs_drops_other_script_changes`.

The first version still listed the children of a cascade (`upgrade/upgrade_keep_theirs_drops_cascading_delete`). Side
effects of such a write are no longer listed.
