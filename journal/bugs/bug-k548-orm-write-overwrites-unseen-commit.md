# K548: a single ORM write overwrites a commit that the preceding read missed

Status: fixed

An independent review of the defaults found it. The ORM read `open` after `cancelled` had been acknowledged, and stored `done`.

**Cause.** The drivers added `retry` to each single write, while reads use the replica's snapshot.

**Fix.** A single write is `checked`. If it fails in a way that an old snapshot explains, it runs again with `retry` only if it overwrites nothing:
an INSERT, a CREATE, or assignments such as `stock = stock + ?`. `js/integrations/repeatable-writes.js` decides that from the tokens of the SQL, and refuses
what it does not recognize. A guard in the second run excludes a table with a trigger or an ON CONFLICT REPLACE constraint. The drivers accept `retry` by name.

An edit with tokens from a newer replica relied on `retry` too. It now syncs once after a conflict of those tokens.

**Rejected.** Without any second run, contended increments would conflict, and an insert would get the UNIQUE and FOREIGN KEY errors of an old snapshot.
Always sending those statements with `retry` would put the guard in every queued write, and cost a round trip for each table with a trigger.
Always trying `checked` first failed a test of three concurrent increments with `Blocked`. So after a second run has succeeded, a table's repeatable writes start with `retry` for 1 s.

**Cost.** A contended UPDATE or DELETE gets `Conflict`. Once a second, a contended increment takes another round trip, and so does an insert that violates a constraint.

**Tests.** `browser/single_orm_write_overwrites_unseen_commit`, the scenario `stale-writes`, and 1,200 generated statements in `bindings/node/tests/orm-writes.test.js`.
