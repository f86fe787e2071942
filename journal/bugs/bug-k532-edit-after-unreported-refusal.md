# K532: an edit after an unreported refusal can never be resolved

Status: fixed

**Found by** an independent test of a field-service company's week, on release 0.4.0.

**How it showed.** The edit was cancelled before its recording, so each resolution failed with "has no expectations".

**Cause.** `require_failed_entries` made a new write require each unreported refusal whose keys it used, also the keys of cells.

**Fix.** A write that begins after a refusal has read the committed rows. It is blocked only if it names a row of the refused write, and never by a cell. See [the decision](../decisions/unkeyed-dependencies.md).

**Rejected.** Recording the write before its cancellation leaves K535 and K536.

**Cost.** None.

**Test.** `conflicts/edit_after_unreported_refusal_cannot_be_resolved`.
