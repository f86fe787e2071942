# K238: a conflict omitted the rows of missing pages

Status: fixed

**Found by.** A model tester of the clients and connectors, in Chromium at release 0.2.0.

**How it showed.** Online, `listConflicts` omitted the row of a cascade, and `resolveConflict` then failed although
nothing had changed.

**Cause.** Reads first run without the network, and again after `NotResident`. The listing does not fail on every
missing page, so its first result was returned.

**Fix.** `listConflicts` always runs with the network, like `resolveConflict`.

**Cost.** It can wait briefly for a sync that is arriving.

**Tests.** `browser/browser_conflict_omits_rows_of_missing_pages`.
