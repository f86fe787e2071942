# K1021: the second attempt of an ORM's `run_transaction` overwrites a row, or loses an edit

Status: fixed

**Found by** an independent test of the connectors.

**How it showed.** The function saved an object that was built before the call. Django's object kept the id of the refused attempt, so its second `save` updated another device's new row.
SQLAlchemy's rollback expired the edit of a detached object, so the second attempt stored nothing. Both calls returned normally.

**Cause.** A rollback does not restore objects, and only a new `Session` or `atomic` separated the attempts.

**Fix.** Django's saved and deleted objects get their earlier keys and `_state.adding` back before the next attempt, and foreign keys to new objects are cleared. SQLAlchemy's call raises the conflict
if an attempt has not repeated such an edit.

**Rejected.** Restoring SQLAlchemy's values. A reloaded version column would no longer be checked, and a restored collection would remove other devices' members.

**Review.** An independent test found two faults in the first version. It compared SQLAlchemy's edits by object, and so refused a function that builds its own detached object.
It also restored only inserted objects without a key, so a formset skipped its deletion in the second attempt.

**Limits.** Any other attribute that the function or `save` changes is an effect of its own. A child that was attached to a detached parent before the call makes SQLAlchemy's conflict final too.

**Tests.** `python/second_attempt_reuses_state_of_objects`, `python/second_attempt_repeats_edit_of_detached_object` and `python/second_attempt_omits_deletion`.
