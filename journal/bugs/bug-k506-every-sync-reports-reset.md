# K506: in Node.js, every sync after one reset reports `wasReset`

Status: fixed

An independent test of restores found it, in 3 of 3 runs. The browser has the same API.

**Cause.** A tab confirms a report in a separate call, because a reply can find its tab closed. That confirmation covered only the refusals.

**Fix.** The same confirmation now also carries `wasReset`. Clearing the flag when the reply is built was rejected, since a closed tab would lose the report.

**Cost.** One local call after each reset.

**Test.** `browser/every_sync_reports_an_earlier_reset`.
