# K1002: `RETURNING id` conflicts at random if a trigger fills a second sequential table

Status: fixed

**Found by** an independent test of the connectors.

**How it showed.** About half of such `checked` inserts got `Conflict`, without another writer.

**Cause.** The statement's row and the trigger's row get the same placeholder. The recording took the table of the returned column from a hash map's first match.

**Fix.** It takes the table that the column is read from. For an expression, it takes the row that was inserted first. That rule alone would select the row of a BEFORE trigger.

**Test.** `rowids/returned_key_beside_sequential_trigger`.
