# K306: resolution commits orphan

Status: open

Found by a model tester of the clients. Resolving an offline COMMIT of the extension can commit orphan rows.


- Promise: W10, C33, docs/sqlite-extension.md (the write checks its foreign keys). With mine, theirs or values; 9 of about 1,700 random races (fuzz_race.py ext SEED SECONDS). Replacing a job's notes, or an UPDATE that assigns every column, suffices.
- Cause: bindings/sqlite/src/row_changes/foreign_keys.rs build_guards guards only values whose count has grown (list_surplus_values), and the script runs with foreign keys off. Every foreign key value that a statement inserts or assigns needs a guard, which should read the stored row so that it also covers a Values resolution.

Its test, and any candidate fix, are in the patches of `unmerged/`.
