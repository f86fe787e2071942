# K1021: the second attempt of an ORM's `run_transaction` overwrites a row, or loses an edit

Status: fixed

**Found by** an independent test of the connectors.

**How it showed.** The function saved an object that was built before the call. Django's object kept the id of the refused attempt, so its second `save` updated another device's new row.
SQLAlchemy's rollback expired the edit of a detached object, so the second attempt stored nothing. Both calls returned normally.

**Cause.** A rollback does not restore objects, and only a new `Session` or `atomic` separated the attempts.

**Fix.** Django's inserted objects lose their assigned keys before the next attempt, as do the foreign keys of saved objects that hold them. SQLAlchemy's call raises the conflict
if an attempt has not repeated such an edit.

**Rejected.** Restoring SQLAlchemy's values. A reloaded version column would no longer be checked, and a restored collection would remove other devices' members.

**Limit.** A key that the function copies elsewhere, as to `reply.ticket_id` only if that is unset, is an effect of its own.

**Test.** `python/second_attempt_reuses_state_of_objects`.
