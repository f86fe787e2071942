# K271: the upgrade refuses valid `checked` writes of 0.1.0

Status: fixed

Found by a model tester of the operator's tools. A trigger with `'localtime'` on another date was a final `SqlError`.
With a sequential table, a cascading DELETE got `ParentReplaced`.

**Cause.** The conversion stored only the current offset. A converted write commits on its own snapshot without a
recording, so it has no recorded parents to compare.

**Fix.** A converted write gets all transitions of the zone. Without recorded parents, only a reuse since its snapshot
conflicts.

**Tests.** `upgrade/upgrade_refuses_valid_checked_writes`.
