# K488: one failed read of `outbox` commits a write that should be blocked

Status: fixed

**Found by** an independent test with disk errors, on release 0.4.0.

**How it showed.** After one EIO, a note committed for a job that its upsert had not inserted.

**Cause.** `list_guards` took a script that it could not read for an empty one. `refresh_requirements` and `block_users_of_void_rows` skipped such a script.

**Fix.** A script that cannot be read may name every row, and may depend on every earlier write.

**Rejected.** Returning the error: a refusal is applied where no caller can repeat the step.

**Cost.** A read error at a refusal can block an unrelated write, which a retry releases.

**Test.** `outbox/failed_read_omits_guard_of_shown_row`. Its read fails with ENOMEM too, because the store repeats a read after EIO.
