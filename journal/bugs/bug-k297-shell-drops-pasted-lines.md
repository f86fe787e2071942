# K297: the interactive shell drops pasted lines

Status: fixed

**Found by** a model tester of the clients.

**How it showed.** A paste began with a dot command or a `#` comment. Its BEGIN was dropped, so a DELETE committed and ROLLBACK failed.

**Cause.** The line editor returns a bracketed paste as one string, which the shell took for one line.

**Fix.** The shell splits it into lines. A failure still skips the rest of the paste, which would otherwise commit a part of a transaction.

**Test.** `cli/k297_shell_drops_pasted_lines`.

**Review.** A model tester of this fix found that the lines after a failed one, such as a BEGIN, were skipped without a message. The shell now
names the first of them.
