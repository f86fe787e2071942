# K170: the browser build lacked FTS3 and FTS4

Status: fixed

**Found by.** A model tester of the browser package, in Chromium at release 0.2.0.

**How it showed.** An FTS4 table could not be read, nor a table with a trigger into it written.

**Cause.** `sqlite-wasm-rs` does not set these two options of the native build.

**Fix.** `bindings/browser/build` sets them.

**Cost.** The module grew from 995,720 to 1,042,791 bytes after gzip, together with the fixes of K78 to K80. That is
past the target of 1 MB, so the limit in CI was raised.

**Tests.** `browser/browser_lacks_fts4`.
