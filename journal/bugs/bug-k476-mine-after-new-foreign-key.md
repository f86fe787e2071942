# K476: `mine` does not resolve an extension's insert after its table has gained a foreign key

Status: open

1. Offline, a COMMIT of the extension inserts a row whose parent exists.
2. Another device rebuilds that table with a new foreign key to the parent's table.
3. The write is refused with `Conflict`, and is refused again after `mine`.

Commits a1908d29 and 000e999b both do this. Nothing is lost, since the write stays in the outbox. The cause is not traced, and there is no case.
