# K160: resuming a tab in an outage closed its replica

Status: fixed

**Found by.** A model tester of the browser package, in Chromium at release 0.2.0.

**How it showed.** A tab that was resumed without the network failed with `Io` for good, and its subscription ended
silently.

**Cause.** A resumed tab starts a new worker, whose files could not be loaded.

**Fix.** A handle that has been open restarts its worker after `Io`, with backoff. A subscription reports any other
failure of its handle to `onError`.

**Cost.** Until the files load, calls wait, and fail with `Unavailable` after `callTimeoutMs`.

**Tests.** `browser/browser_resume_without_network_closes_replica`.
