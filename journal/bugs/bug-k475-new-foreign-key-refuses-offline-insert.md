# K475: a new foreign key keeps an offline INSERT in conflict

Status: open. The write is refused, and no data is lost. No fix was attempted.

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
