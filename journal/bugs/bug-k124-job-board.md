# K124: the job board lost text and misreported conflicts

Status: fixed

**Found by.** A model tester who used the example as a new user would, in Chromium at release 0.2.0.

**How it showed.** A reload lost typed text and unqueued conflicts. A card had no values after their change was undone.
"Keep mine" overwrote the user's newer edit. Stalled requests held all six connections, and a proxy's page replaced the
board in its cache. A note stayed outdated after a blur, and lost its line breaks. A failed first `config.json` was not
retried.

**Cause.** Unqueued edits were only in memory, and cards relied on the conflict's rows. Requests had no timeouts, and
responses no checks. The note was an `input`, which strips line breaks.

**Fix.** An edit is in `localStorage` until it is queued, and replaces its field's failed edits (`example/edits.js`). A
conflict without values is described from its write. Requests time out, and the service worker fetches one file at a
time, checks each, and replaces all or none. The note is a `textarea`.

**Cost.** The cache is refreshed sequentially, in the background.

**Tests.** `bindings/browser/tests/board-faults.test.js` has one for each fault.
