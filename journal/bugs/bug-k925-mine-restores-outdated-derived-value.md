# K925: "mine" replaces a trigger's correct value with an outdated one

Status: fixed

**Found by** an independent test of the fix of K739, which caused it. No release has it.

**How it showed.** An INSERT of 9 was refused, an INSERT of 5 committed, and the device kept mine. A total became 5 instead of 14, and a maximum 5 instead of 9, in 8 of 8 schemas.

**Cause.** The classification of triggers looked only at the assigned expression, and took everything unknown for a chosen value. It missed conditions, chains of triggers, lookups of counters and `UPDATE ... FROM`.

**Fix.** `TriggerAssignments::is_copy` accepts only an INSERT trigger that no other trigger fires, with no subquery, and whose WHERE selects rows by a key. Only such a value is restored.

**Rejected.** Keeping lookups in tables that the write does not change: an earlier resolved write may have changed them. Refusing "mine" for the other triggers: they are ordinary use, and mostly right without a restore.

**Cost.** K739 needed a second fix for lookups, and for triggers on UPDATE and DELETE.

**Tests.** `conflicts/k925_mine_restores_outdated_derived_value`, and `only_unconditional_assignments_of_inserted_values_are_copies`.
