# K295: the tables that a connection has used omit some reads

Status: fixed

Found by a model tester of the clients, in the extension. A count through a covering index or `lazypage_query` was not checked.

**Cause.** Only a table's root page on the connection marked it as used.

**Fix.** An index root marks its table, and the SQL of `lazypage_query` is logged and compared by its tables.

**Cost.** None known.

**Tests.** `extension/accessed_tables_omit_reads`.
