# K393: two reads without a statement stay unchecked

Status: open. No attempt was made.

Found by a model tester of the fix of K12. The recovery of an offline COMMIT commits an outdated value that it read through a blob handle
within the application's own function, or through a backup between two steps of a cursor.

**Cause.** A handle within a step counts as one of FTS or R\*Tree. A backup runs no instruction, and the cursor's step hides its page accesses.

**Left to try.** Count a handle within a step unless the connection has used a virtual table.

**Test.** `known/k393_untraced_read_within_statement`.
