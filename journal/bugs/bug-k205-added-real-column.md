# K205: the default of an added REAL column counts as changed

Status: fixed

Found by a model tester of the core. Edits of different columns conflicted, and the conflict listed the column as
assigned.

**Cause.** `sqlite3_preupdate_old` returns that default as an integer.

**Fix.** The tracker applies the column's affinity. A write that 0.2.0 recorded keeps the old rule
(`Expectation::layout`).

**Cost.** None known.

**Tests.** `writes/added_real_column_causes_false_conflict`.
