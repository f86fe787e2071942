# K382: a pin of count(*), EXISTS or rowids is unreadable after an offline edit

Status: fixed

Found by a model tester of the clients. With `SELECT count(*) FROM visit WHERE owner = 5` pinned, an offline UPDATE of those rows made that query fail with `NotResident`.

**Cause.** SQLite reported a row of a pin only where it read a column or the rowid of an index entry. These queries do neither, so the pin kept none of the pages that an edit needs.

**Fix.** SQLite also reports each row that a seek, lookup, scan or `OP_Count` visits. Those that it does not read have a limit of 4,096 of their own, and get the page budget that the others leave. So a large count cannot displace a row that a pin kept before.

**Cost.** Such a pin keeps more pages, within the existing limit. A range of rowids also keeps the pages of the row that ends it. A pinned count of 20,000 rows
downloads 690 kB instead of 38 kB.

**Tests.** `reads/pinned_count_omits_rows`.
