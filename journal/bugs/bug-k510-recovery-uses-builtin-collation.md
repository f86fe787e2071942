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

**Limit.** A replacement that agrees with the built-in collation on all samples is not noticed. The samples cover case folding in Latin, Greek and
Cyrillic, accents, normal forms, locales, white space, punctuation and numbers.

**Cost.** A one-row COMMIT takes 4% more instructions (3.44 million instead of 3.29, in the development profile). Each of NOCASE and RTRIM that the
schema names adds 420,000, or 13%. All 23 pairs for BINARY cost that in every COMMIT, so it has only 6.

**Tests.** `extension/resolution_ignores_overridden_collation`, and three tests in `test_recovery_semantics.py`.
