# K221: the interactive shell drops lines that arrive together

Status: fixed

Found by a model tester of the clients. Half of a transaction committed.

**Cause.** rustyline discards its read buffer after each line by default.

**Fix.** Its feature `buffer-redux` keeps the buffer.

**Tests.** `cli/interactive_shell_drops_typed_ahead_lines`.
