# K963: an edit's token does not state the rows that its script has returned

Status: fixed, up to the limits below

**Found by** an independent test of the fix of K827.

**How it showed.** The script's last query used `changes()`, or a column named `date`. The edit's next save overwrote another device's change.

**Cause.** The query ran again with `changes()` at 0, and any other rows were accepted if it contained the name of a volatile function.

**Fix.** It runs with the write's `changes()`. A name counts only as a call, and a date function only if it can read the clock. Other rows otherwise make the token conflict.

**Limit.** A query that does read the clock or random numbers still gets the token of its second run.

**Test.** `browser/edit_token_differs_from_returned_rows`.
