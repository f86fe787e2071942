# K393: two reads without a statement stay unchecked

Status: fixed. The VFS now reports page accesses: [extension-page-accesses.md](../decisions/extension-page-accesses.md).

Found by a model tester of the fix of K12. The recovery of an offline COMMIT commits an outdated value that it read through a blob handle
within the application's own function, or through a backup between two steps of a cursor.

**Cause.** A handle within a step counts as one of FTS or R\*Tree. A backup runs no instruction, and the cursor's step hides its page accesses.

**Fix.** A handle within a step counts as the application's if the volume has no virtual table, and no database is attached.

**Cost.** An FTS or R\*Tree table in `temp` can make a COMMIT count as reading every table that the connection has used.

**Failed attempt.** Count the page accesses between two statements also if a cursor was stepped. An ordinary loop that inserts for each row
of a cursor then left a false conflict. The backup stayed unnoticed, since it lies between the start and the end of one statement.

**Tests.** `extension/blob_handle_in_function`. `extension/k393_untraced_read_within_statement` shows what remains.
