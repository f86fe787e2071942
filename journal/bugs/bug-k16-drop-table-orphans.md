# K16: DROP TABLE leaves orphans under default settings

Status: fixed

Found by the developers, and reproduced by a model tester of the known issues. The children of a dropped table stayed,
also with ON DELETE RESTRICT, while `PRAGMA foreign_keys` returned 1.

**Cause.** Foreign keys are suspended for a DROP TABLE unless the pragma is explicit, because migration tools rebuild a
table that way and expect no cascade.

**Fix.** The transaction counts that table's orphans before the drop and at its end, and fails if there are more. A
rebuild passes.

**Cost.** Two scans of each child table. A rebuild whose DROP is a transaction of its own needs `foreign_keys = OFF`.

**Tests.** `writes/k16_drop_table_leaves_orphans`, `dropped_table_may_be_replaced_but_leaves_no_new_orphan`.

**Review.** A model tester of this fix found orphans under a replacement without a key, or one that was renamed
afterwards (`rowids/replaced_table_leaves_orphans`); both now fail. An offline rebuild also needed the children's pages,
so only a `strict` write and the server check now.
