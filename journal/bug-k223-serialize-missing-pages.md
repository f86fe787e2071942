# K223: `sqlite3_serialize` returns zeros for missing pages

Status: partly fixed. Within an open transaction, an older SQLite still does.

## Found by
A model tester of the clients.

## Symptom
An offline copy passed `integrity_check`, and had another blob.

## Cause
`sqlite3_serialize` of SQLite 3.40 ignores a failed read. That of 3.55 fails.

## Fix
It locks the database with one fixed statement. When that statement takes the lock, the extension first reads every
page, and fails the lock if it cannot.

## What remains
SQLite takes no lock if it has one, and offers the VFS no other call whose failure it heeds. A page of a volume above
the cache's size can also be evicted and fail later.

## Cost
Each page is read twice.

## Tests
`clients/extension_serializes_missing_pages_as_zeros`.
