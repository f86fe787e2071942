# K568: an ORM's `replica` directory uploads a revoked user's write

Status: fixed

**Found by.** An independent test of the default settings, at release 0.4.0.

**How it showed.** A user's DELETE timed out, and that user was revoked. A second user's SELECT committed the DELETE under
the second user's name.

**Cause.** The pool exempted the first slot of a shared directory from the check of its owner.

**Fix.** Every slot with an owner file is checked, and another owner gets a separate slot. The pool also records the owner of
an exclusive directory, because `offline=True` opens a shared one in that way. An offline connection to a shared directory
cannot use an empty slot, so it fails with `PermissionDenied` if the outbox has another owner's writes.

**Rejected.** Checking unshared directories too: `token create` chooses a random device name by default, so an ordinary
renewal would strand a tablet's writes. Such a directory is also how an operator uploads a slot whose token no longer exists.

**Cost.** A server whose device name changes no longer uploads the first slot's queued writes by itself. The first `connect`
to a directory writes one more file.

**Test.** `security/orm_directory_uploads_write_of_revoked_user`, `generated_handles_keep_their_writes_and_upload_no_others`
and `test_offline_writes_in_a_shared_directory_keep_their_owner`.
