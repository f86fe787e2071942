# K312: a trigger's assignment of the current value is lost

Status: fixed

Found by a model tester of the clients, in the extension. A trigger set a dirty flag in a WITHOUT ROWID table, where it was set already. Another device cleared it, and the recovery committed the edit without the flag.

**Cause.** Neither the pages nor the update hook show that write, and only its key counted as read.

**Fix.** Unless events can confirm a trigger's write, the columns that it assigns or replaces are compared in all rows.

**Cost.** More reads are listed, and always if such a table is large or not resident. The flag is listed as a read, so `mine` accepts the other device's value.

**Tests.** `extension/trigger_assignment_of_current_value_is_lost`.
