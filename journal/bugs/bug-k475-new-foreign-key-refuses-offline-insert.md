# K475: a new foreign key keeps an offline INSERT in conflict

Status: not reproduced. The write is refused once, and commits after `mine`.

A device inserts a row through the extension while it is offline. Another device then rebuilds that table with a foreign key, whose parent has the row's value.
The sync reports `ParentReplaced`, and lists the unchanged parent row with the cause `read`. After `mine`, the next sync refuses the write again.

```sql
CREATE TABLE parent(id INTEGER PRIMARY KEY, x); INSERT INTO parent VALUES (2, 2);
CREATE TABLE child(id INTEGER PRIMARY KEY, parent_id);
-- Device A, offline, with foreign_keys on:
INSERT INTO child VALUES (7, 2);
-- Device B:
BEGIN; CREATE TABLE new_child(id INTEGER PRIMARY KEY, parent_id REFERENCES parent);
INSERT INTO new_child SELECT * FROM child; DROP TABLE child; ALTER TABLE new_child RENAME TO child; COMMIT;
```

The same rebuild without the foreign key causes no conflict. The cause is not known. Commit `a1908d29` has the fault too.

`extension/k475_new_foreign_key_refuses_offline_insert` runs this SQL, and passes with release 0.4.0 too. So did 33 variants on both builds: a rebuild by the extension or a `strict`
write, other rows in both tables, foreign keys off, and tables that the device has created itself. The original program was not kept.
