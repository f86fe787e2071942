# K763: a tab rejects a refreshed default token, and its write can no longer be uploaded

Status: fixed (a renewal must state that it is one; an ambiguous token gets an error)

**Found by** an independent test of the fix of K567. It is a regression against release 0.4.0.

**How it shows.** `refreshToken` returns a valid token from the same `token create` command, without `--device`. The write fails with `TokenExpired`, and stays queued. After a
reload with the new token, `openReplica` fails with `ReplicaLocked`. Release 0.4.0 commits the write. A reload with the same device and more rights also gets
`ReplicaLocked` while a write is queued. The manual states both limits, but its remedy needs the earlier token, which a page that fetches its token at each load has not kept.
For another device name it has no remedy, and without a handle the application can neither list nor discard the write.

**Promise.** BR3 and BR1.

**Cause.** `SharedState.setValues` in `js/shared-state.js` refuses another device name, and `claimOutbox` in `js/outbox-principal.js` another principal. `token create` chooses a random name.

**Fix.** `token create --renew OLD_TOKEN` keeps the name. Both errors name that flag and `--device`, and `ReplicaLocked` has the earlier name and rights, so the earlier
token is not needed. [K762](bug-k762-renewed-token-strands-queued-write.md) shows why a second generated name cannot count as a renewal.

**Cost.** A backend that runs `token create` for each renewal must add one of the two flags.

**Test.** `browser/k763_refreshed_default_token_is_dropped`.
