# K510: a resolved offline COMMIT builds an index with the built-in collation

Status: fixed for every replacement that orders one of the sample texts differently

**Found by** an independent test of the device's core.

**Symptom.** The application replaced NOCASE by a Unicode version. After the recovery of an offline INSERT, a lookup missed the row,
`integrity_check` failed, and a UNIQUE column accepted a duplicate.

**Cause.** The extension looked only for replaced functions. The derived script and its read checks ran with the bundled collations.

**Fix.** At a COMMIT, the connection compares 23 pairs of texts with each built-in collation that the schema or a statement names, and 6
pairs with BINARY. A result that differs from the bundled SQLite's marks the collation as replaced. It then counts as a collation of the
application. An offline COMMIT fails if the program of its script uses it, and a read that uses it is compared by its ranges or listed.

| Option | Verdict |
| --- | --- |
| Ask SQLite | No function or pragma tells a replaced collation from the built-in one |
| Register own copies, whose destructors report a replacement | It fails during ATTACH, and would overwrite an earlier replacement. An own BINARY disables optimizations |
| Compare the index pages of the script's run with those of the COMMIT | They can be equal on the device's data and differ on the server's. It covers no read |
| Refuse each write to a table that declares the collation | An UPDATE of another column is safe |

**Second fix.** `lazypage_submit`, `lazypage_queue`, `lazypage_run_transaction` and `lazypage_query` ran their scripts with the built-in collation. They now make the same check, and fail
if their program uses a replaced one. The expected results are computed without the replica, so a call without a replacement needs no page.

One more sample identifies the built-in NOCASE by a quirk: it ignores the text after a NUL. Any replacement that compares whole texts differs there, whichever letters it folds.
That sample comes last, because Python's `locale.strcoll` raises an exception for a NUL.

**Limit.** A replacement that agrees with the built-in collation on all samples is not noticed: one of RTRIM or BINARY, or one of NOCASE that also stops at a NUL.
No finite set of samples can close that. A collation is an arbitrary function, and SQLite's interface gives an extension neither its address nor a notice of an earlier replacement.
Invalid UTF-8 would identify the built-in RTRIM and BINARY, but a host cannot pass it to a callback that takes strings.

**Cost.** A one-row COMMIT takes 4% more instructions (3.44 million instead of 3.29, in the development profile). Each of NOCASE and RTRIM that the
schema names adds 420,000, or 13%. All 23 pairs for BINARY cost that in every COMMIT, so it has only 6.

Checking all three collations raised the CPU time of a one-row `lazypage_query` from 37 to 58 µs to 191 to 210 µs. A query now checks only those that it or the
resident schema names, and took 48 to 98 µs without NOCASE or RTRIM. A write checks all: `lazypage_queue` took 611 to 912 µs instead of 477 to 754, on a loaded machine.

**Tests.** `extension/resolution_ignores_overridden_collation`, and five tests in `test_recovery_semantics.py`.
`extension/k510_replacement_agrees_on_samples` is expected to fail.
