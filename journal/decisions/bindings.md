# Python and phone bindings

## DB-API without silent overwrites

The usual lost update in Python is a `SELECT`, a computation, and an `UPDATE`. Three ways to map that to a replica:

| Option | Result |
| --- | --- |
| As `sqlite3` does: reads outside any transaction, which begins at the first write | A sync between the read and the write overwrites another device's change silently. Rejected |
| A write transaction from the first statement | Safe, but a connection that only reads holds the replica's writer lock and never sees a sync. Rejected |
| **Reads take no lock and keep their read tokens; the first write is based on all of them** | Safe across syncs, and reads keep the one-round-trip prefetch. Chosen |

The cost is that a write re-runs the transaction's earlier reads, and that an old, unrelated read can cause a conflict.
Tokens are keyed by SQL and parameters, so reading again replaces the earlier result, and their number is bounded.

`lastrowid` is read at once only in `strict` mode. In `checked` mode, reading it makes the rowid an expectation, and
every concurrent append to the table would conflict; so there it is read only when the application asks.

## Overhead of a resident query

Network-bound operations cost the same in every language. A resident query of 8 rows shows the binding itself.

| Step | Python, DB-API | Rust |
| --- | --- | --- |
| First version (idle 32-core machine, median) | 26 µs | 12.3 µs |
| Unencoded tokens and mimalloc (the machine's faster state; see [results-bindings.md](../results/results-bindings.md)) | 19 µs | 12.1 µs |

The guess was that the cursor class, written in Python, was the cost. It was 2.4 µs. A profile showed 20% in glibc's
`malloc` and `free`, and 5% in Base64 for read tokens that DB-API never shows. Tokens now stay unencoded until asked for
(2.0 µs when they are), and the extension uses mimalloc. The two were not timed separately.

A later comparison took the medians of 300 or more blocks of 500 queries, in six alternating runs, three of them on reserved
cores of a loaded machine. That machine again had two speeds, between which it changed within a run. At the faster one Rust took
8.6 to 10.3 µs, Python's `Replica.query` 8.9 to 9.3 µs and DB-API 10.3 to 10.7 µs; at the slower one Rust about 16 µs and DB-API
about 18 µs. DB-API is so within 1.25 times of Rust, where the earlier build measured 1.55. No change to the binding caused that,
and the reason was not found. Python has mimalloc and the Rust program does not. Class-level defaults for the cursor and fewer
checks gained at most 0.4 µs, and were not kept.

Kotlin's overhead was about 23 µs a call. UniFFI calls Rust through JNA, several times per method (a buffer per argument,
the call, and freeing the result), and serializes the rows. Handwritten JNI would remove most of it, at the price of a
second binding beside Swift's. A screen runs a handful of queries, so it was not built.

Python uses PyO3, not UniFFI's generated `ctypes` code, for the same reason and for precise type stubs.

## Phones without their SDKs

No standard library for Android or iOS is available for this compiler, so `-Zbuild-std` builds one. Build scripts compile
SQLite, zstd and AWS-LC even for `cargo check`; with `true` as the C compiler they succeed, and all Rust code is checked
for both targets. Nothing is linked, and the manual says so.
