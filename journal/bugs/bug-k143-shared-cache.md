# K143: `cache=shared` uses freed memory

Status: fixed

## Found by
A model tester of assumptions about POSIX and SQLite.

## Symptom
SIGSEGV after one of two connections closed, and a write in the other connection's replica.

## Cause
SQLite shares a file between connections whose path names are equal. The extension assumes one connection per file.

## Fix
`xFullPathname` appends a unique number, so every connection has a private cache. Refusing the flag in `xOpen`, as first
suggested, cannot work: SQLite masks it.

## Cost
`PRAGMA database_list` shows a name such as `jobs#3`.

## Tests
`extension/shared_cache_connection_uses_freed_memory`, and `test_attachments.py` of the extension.
