# K546: a drizzle-kit migration that rebuilds two tables deletes child rows

Status: fixed

Two independent tests of the npm package found it, with unedited output of drizzle-kit 0.31.11. The migration committed without an error.

**Cause.** drizzle-kit puts `PRAGMA foreign_keys=OFF` and `=ON` around the first rebuild only. That `ON` counted as a request for cascades in the next DROP TABLE.

**Fix.** `Settings::apply_pragma` lets an `ON` that follows an `OFF` restore the earlier state, in scripts, transactions and connections.
One spare bit records that the setting was specified as on before the `OFF`. Without that bit, as in a stored script or the JSON form, the result is the protected default.

**Rejected.** Removing both pragmas in a `migrate` of our own leaves the documented recipe and other tools unsafe.

**Cost.** A program that wants cascades after `OFF` and `ON` must also run `ON` before the `OFF`, or twice. Otherwise its transaction fails if it leaves orphans.
A server of release 0.4.0 still cascades. During an upgrade, such a `checked` write therefore conflicts, and a `script` write deletes the rows.

**Tests.** `browser/drizzle_migration_deletes_child_rows`, and every sequence of up to four pragmas in `crates/executor/tests/runner/settings.rs`.
