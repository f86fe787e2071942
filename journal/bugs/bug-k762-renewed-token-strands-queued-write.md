# K762: after a default token is renewed, an ORM silently leaves its queued write behind

Status: fixed (a renewal must state that it is one; an ambiguous token gets an error)

**Found by** an independent test of the fix of K568. It is a regression against release 0.4.0.

**How it shows.** A SQLAlchemy program commits a write offline, and starts again online with a new token from the same `token create` command, without `--device`. Its read
returns the old value, the write is not uploaded, and there is no error or log line. Release 0.4.0 uploads it. The guide says to keep the device name,
and K568 lists the cost, but nothing tells the program that it has happened. By reading, Django does the same.

**Promise.** C1 and PY11: a queued write is uploaded or reported.

**Cause.** Both ORMs set `shared`, and `token create` chooses a random device. `Entry::open_free_slot` in `crates/client/src/pool/entry.rs` skips a slot with another owner's
writes without a report, and so does the sweeper.

**Fix.** An opener or a sweep that skips an unlocked slot with undecided writes warns once. The warning has the directory, the owner's device
and both remedies: a token with that device name, or `lazypage sync`. Python passes it to the logger `lazypage`, and Rust prints it by default.

**Second fix.** Two runs of `token create` without a name are the same input for a renewal and for a second user. No rule can upload in one and refuse in the other.
`token create --renew OLD_TOKEN` now states a renewal. A token with a generated name that finds queued writes of another generated name fails with `ReplicaLocked`,
which names both remedies. A token with a chosen name still gets a separate slot and the warning.

| Rejected default | Reason |
| --- | --- |
| A required `--device` | It breaks every script of release 0.4.0 that omits it |
| One fixed name | A revocation would hit all default tokens, and they would share their first sync and their limits |
| Generated names share an outbox, and the server checks each write's first name for a revocation | Two users with default tokens would see and upload each other's writes |
| `--write-config` keeps the name in its file | A script that reuses one file for each new device would give all one name |

**Rejected in the first fix.** One owner for all generated device names: such a name is what `device revoke` takes, so K568 would return for users with default
tokens. A client cannot tell a renewal from another user, and cannot ask whether another device is revoked. Storing the earlier token in the slot:
it is a credential, and has usually expired. Failing every `connect`: one user's queued write would lock out all others.

**Cost.** Unlike in release 0.4.0, the write stays queued until someone applies a remedy. Until then, it locks out the other generated names. A sweep opens a marked slot of another owner once.

**Test.** `python/k762_renewed_token_strands_queued_write`, and `skipped_write_of_another_owner_is_reported_once`.
