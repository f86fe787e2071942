# K374: a call of a closed tab counts a refusal as reported

Status: fixed

Found by a model tester of the clients. In the browser, another device took the rowid of an offline `strict` insert. A second tab called `sync()` and closed before the reply. The first tab's update by that rowid then changed the other device's row.

**Cause.** The owner marked the refusals as reported before it sent the reply. `listOutbox` and `listConflicts` did the same. K316 had changed only subscriptions.

**Fix.** These three calls mark nothing. The tab marks the refusals as it resolves the promise, so that message precedes the application's next write.

**Cost.** One more call to the owner for each reply with a refusal. If that call is lost, the refusal blocks dependent writes until the next report.

**Tests.** `browser/browser_sync_of_closed_tab_reports_refusal`.
