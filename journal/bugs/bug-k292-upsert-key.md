# K292: a recovered upsert overwrites a row that has lost its key

Status: fixed

Found by a model tester of the clients, in the extension. Another device gave the UNIQUE value to another row. The conflict had no rows, and `mine` updated the old row.

**Cause.** The key by which an upsert selects its row did not count as read.

**Fix.** The columns of every unique key are compared in each updated row of that table.

**Cost.** A change of another unique column of the row is listed too.

**Tests.** `extension/upsert_updates_row_without_its_key`.
