# K223: `sqlite3_serialize` returns zeros for missing pages

Status: fixed

## Found by
A model tester of the clients.

## Symptom
An offline copy passed `integrity_check`, and had another blob.

## Cause
`sqlite3_serialize` of SQLite 3.40 ignores a failed read. That of 3.55 fails.

## Fix
It locks the database with one fixed statement. When that statement takes the lock, the extension first reads every
page, and fails the lock if it cannot.

## Cost
Each page is read twice.

## Tests
`extension/extension_serializes_missing_pages_as_zeros`.

## Second fix
Within a transaction SQLite takes no lock. The trace (see K70) shows the same statement there, so the extension reads every
page, and calls `sqlite3_interrupt` if it cannot. That also ends the connection's other running statements. The case is
`extension/k223_serialize_in_transaction_returns_zeros`.

## Third fix
Without the trace, SQLite still offers `PRAGMA page_count` to the VFS when it compiles it. Within a transaction of a SQLite
before 3.55, that pragma now reads every page, and fails if it cannot. The case is `extension/k69_k223_own_trace_hides_statements`.

The file control does not show who compiles the pragma. So on such a connection, the application's own `PRAGMA page_count`
within a transaction also downloads the volume, or fails offline. `pragma_page_count()` does not.

## Fourth fix
The cache could evict a page after the check. With a volume of 300 MB and a replica that went offline then, the copy lacked 35 MB of its values.
Before SQLite 3.55, the extension now keeps the checked pages until the transaction ends, and that copy is complete. Above 16 MiB they take a temporary file.

`extension/k223_page_is_lost_after_check` zeroes the cache file instead, which needs no large volume. Its three checks failed before.
