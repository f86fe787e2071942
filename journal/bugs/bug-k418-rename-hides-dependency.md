# K418: a rename hides the dependency between two queued writes

Status: fixed

**Found by** `lazypage-simulation --workload sql --seed 910107` on 270b0c88. The product was wrong, and the checker right.

**Cause.** A dump of that run's outbox showed three queued writes: a `checked` update of `part.label`, `ALTER TABLE part RENAME TO
renamed_part`, and a `script` update of the same cell. Dependency keys are hashes of table and column names, so the third
write's keys did not match the first's. The rename used only the table's definition key. The first write was refused, and the
other two committed. Its resolution then failed too, because its table no longer had that name.

| Option | Verdict |
| --- | --- |
| Hash root pages and column positions instead of names | VACUUM and DROP COLUMN change those, and stored outboxes have the old keys |
| Translate the keys of earlier entries at a rename | The keys are one-way hashes, so each earlier write would run again. The refused write's SQL would still have the old name |
| **A rename depends on every earlier write of its table, as a DROP does** | Chosen. Later writes already depend on the rename. The refused write can be retried, since the rename waits for it |

**Cost.** A refused write blocks a later rename of its table, even if no write after the rename uses its rows.

**Test.** `outbox/rename_hides_dependency`.
