# K551: a result above 268 MB of blobs ends the Node.js process

Status: fixed

**Found by** an independent test of the JavaScript package, on release 0.4.0.

**How it showed.** A query of 70 photos of 4 MB ended the process with an exception that no caller could catch.

**Cause.** A reply is one JSON string with hexadecimal blobs. Above V8's limit, its conversion fails in a thread-safe function, which is fatal.

**Fix.** The addon replaces such a reply by `LimitExceeded`. Unless the call is a query, that error has `mayBeApplied`.

**Test.** `browser/large_result_ends_node_process`.
