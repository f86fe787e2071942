# K161: invalid calls broke browser handles

Status: fixed

**Found by.** A model tester of the browser package, in Chromium at release 0.2.0.

**How it showed.** `setToken(null)` closed every tab's handle, the first of two `close` calls hung, `2 ** 60` was bound
as another integer, and a function as NULL.

**Cause.** Tokens were not validated, `close` replaced its own listener, and `JSON.stringify` prints the shortest
decimal text of a number and drops functions.

**Fix.** A token must be a string. `close` returns one promise. A whole number within 64 bits is bound exactly, and
functions and symbols are `InvalidArgument`.

**Cost.** None.

**Tests.** `browser/browser_invalid_calls_break_handles`.
