# K80: a recovered write became a script and overwrote an edit

Status: fixed

**Found by.** A model tester of the browser package, in Chromium at release 0.2.0.

**How it showed.** A `checked` write waited in the write log when the owning tab closed. Its `bind` had no row on the
device. It committed, and overwrote another device's value.

**Cause.** The next owner treated `Conflict` as "cannot run here", and fell back to `script` mode.

**Fix.** `Replica::recover_script` changes the mode only from `strict` to `checked`, for missing pages, and to `script`
on a replica without a snapshot, of which the application has seen nothing. Any other failure is stored as a refusal.

**Cost.** None.

**Tests.** `browser/browser_recovered_write_becomes_script`; `bindings/browser/tests/write-calls.test.js` opens a write
log in the format of 0.2.0.
