# K170: the browser build lacked FTS3 and FTS4

Status: fixed

**Found by.** A model tester of the browser package, in Chromium at release 0.2.0.

**How it showed.** An FTS4 table could not be read, nor a table with a trigger into it written.

**Cause.** `sqlite-wasm-rs` does not set these two options of the native build.

**Fix.** `bindings/browser/build` sets them.

**Cost.** After gzip, the module of 0.2.0 had 994,085 bytes. FTS3 and FTS4 added 47 KB, together with the fixes of K78 to
K80, and K120 added 63 KB. With the fixes of the client and the script runner it had 1,241,475 bytes. That misses the
target of 1 MB, and the limit in CI rose from 1,000,000 to 1,250,000.

**Tests.** `browser/browser_lacks_fts4`.
