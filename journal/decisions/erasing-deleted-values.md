# Erasing deleted values

## Problem

A `read` token sees every page of a snapshot. SQLite leaves deleted rows in free pages and in the unused parts of b-tree pages, so a new
token could read rows that were deleted before it existed (K30).

## Options

Of 10,000 deleted values in plain SQLite, these stayed:

| Option | SQLite 3.55.0 | 3.40.1 | Cost |
| --- | --- | --- | --- |
| `secure_delete = FAST` | 5,867 | 5,892 | |
| And freed pages set to zeros | 0 | 40 | |
| And unallocated space set to zeros | 0 | 0 | |
| `secure_delete = ON` | | | Deleting 20 values of 5.1 MB changes 24,932 pages in place of 27. That exceeds the sandbox's 64 MiB, and SQLite also journals them. |

## Decision

The VFS erases at the commit (`crates/vfs/src/erasure.rs`), so the runner and the extension share the code. It uses no pragma, which an
application of the extension could switch off.

- **Freed pages** are the difference of the freelists before and after. Only the trunks that the transaction has accessed are read.
- **Written b-tree pages** lose their unallocated space, freeblocks and fragments. Cells are parsed only if the page has fragments.
- **The last page of an overflow chain** loses its unused end. The experiment above missed this case: a page that is freed and reused in one
  transaction keeps its old bytes.

A page of zeros is one bit in `DirtyPages`, and counts towards no limit.

The first design added a set of freed pages to the commit command. It was not needed: the page codec already encodes a page of zeros in
no bytes, in messages and in layers. The cost of having no such set is that a commit which frees over 4 MiB is staged, like other large commits.
So it needs object storage, and its time grows with the number of freed pages.

## Cost

For 3,000 commits of one UPDATE and one INSERT, each with an index, the erasure took a median of 4.1 µs and a 90th percentile of 10 µs.
They wrote 4.3 pages on average. That is one run at optimization level 1, on a loaded machine.

## Limits

An overflow page starts with a page number. From 2^25 pages on, its first byte can equal a b-tree page's type, and such an ambiguous page is left as it is.
docs/operating/security.md lists the other limits.

## Tests

`crates/vfs/tests/vfs/erasure.rs` runs random transactions with three page sizes, each `auto_vacuum` mode, savepoints and cache spills. After
each commit it compares the rows with a model, checks the file's integrity and searches it for deleted values.
`security/deleted_values_are_erased` covers each write mode and the extension, with a DELETE or DROP of 100 MB.
