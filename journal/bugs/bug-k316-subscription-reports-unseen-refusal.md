# K316: a subscription without a listener counts as reporting a refusal

Status: fixed

An unverified lead, reproduced by the fixer of the connectors. In the browser, another device took the rowid of an offline `strict` insert. After `subscribe()` without `onSync`, an update by that rowid changed the other device's row.

**Cause.** The subscription's sync marked its refusals as reported, whether or not a tab received them.

**Fix.** That sync marks nothing. A tab marks the refusals of a report when it passes that to `onSync`.

**Cost.** One more call to the owner for each report with a refusal.

**Tests.** `browser/subscription_without_listener_reports_refusal`.
