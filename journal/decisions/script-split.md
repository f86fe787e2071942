# The split of the script crate

## Problem
In `crates/script`, 20 of 27 modules formed one import cycle. SQLite's callbacks owned the change tracker, and the comparison of b-trees
was private to the extension.

## Decision
`crates/sqlite` has the patches and the wrapper, and reports changes to a `RowObserver`. `crates/sqlite-format` has the file format.
`crates/executor` has the rest, and its `lib.rs` lists the order of its modules.

| Question | Choice | Reason |
| --- | --- | --- |
| A generic or a dynamic observer | Dynamic | The connection's type stays out of the schema loader, which the tracker depends on |
| The package name of `crates/sqlite` | `lazypage-patched-sqlite` | `lazypage-sqlite` names the extension's library, which users load |
| The tokenizer | Stays in `crates/core` | Methods of `Script` use it, and `sqlite-format` needs the values and errors of `core` |
| The pin of SQLite | Its source id | A version number does not identify a check-in |

`sqlite-format` still has two parsers of b-tree pages: `btree.rs` borrows a page, and `cells.rs` copies cells.
