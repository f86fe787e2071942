# K123: rows changed while dataVersion did not

Status: fixed

**Found by.** A model tester of the browser package, in Chromium at release 0.2.0.

**How it showed.** `dataVersion` stayed equal when a refused write left the view, and when a `retry` write entered it.

**Cause.** JavaScript counted the calls that it expected to change rows.

**Fix.** It is derived from `Replica::get_data_version`, which covers the snapshot and the live outbox entries.

**Cost.** None.

**Tests.** `browser/browser_data_version_misses_changes`.
