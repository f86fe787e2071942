# K410: `close` after `sync` loses the report of a refusal

Status: fixed

Found by a model tester of the fix of K374. The owner's tab received a refusal and closed the replica at once. After it reopened, a write by that rowid was blocked (P7.4).

**Cause.** `close` overtook the call that marks refusals as reported.

**Fix.** It waits for that call, for at most 5 s.

**Test.** `browser/browser_close_loses_refusal_report`.
