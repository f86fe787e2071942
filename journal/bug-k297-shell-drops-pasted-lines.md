# K297: shell drops pasted lines

Status: open

Found by a model tester of the clients. The interactive shell drops the rest of a paste that starts with a dot command or `#`.


- Promise: docs/cli.md (siblings: K221, K77). A DELETE meant for a transaction commits, and ROLLBACK fails.
- Cause: crates/cli/src/commands/shell.rs read_terminal passes a whole bracketed paste to handle_line as one line. Split it into lines. A dot command after SQL in one paste is also taken for SQL.

Its test, and any candidate fix, are in the patches of `unmerged/`.
