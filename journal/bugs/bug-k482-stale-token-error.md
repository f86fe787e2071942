# K482: a strict write fails with the error of an earlier, recovered request

Status: fixed, on an inferred cause

**Found by** the release's promise check, seed 770102, once in 25,590 writes. No case reproduces it.

**Effect.** A `strict` write failed with `TokenExpired`, 1.7 s after `refresh_token` had supplied a token that was valid for at least 5 s. The write was neither
queued nor applied, and the replica's next sync succeeded with that token. An application may take the error for a reason to sign in again.

**Cause,** from the history and from reading. The write had to sync first, and that sync succeeded after the refresh. Meanwhile another thread retried a
refused write, which was therefore undecided. `Engine::check_writes_are_decided` then reports the replica's last recorded failure, which was the
`TokenExpired` from before the refresh. Release 0.3.0 has that function too.

**Fix.** That function runs after a successful sync, so it no longer reports `TokenExpired`. The write checks only the writes that preceded its sync, and syncs again for a later one, up to 16 times.

**Rejected.** Reporting only transient failures would hide an `Io` error that arrives together with the end of the sync.

**Test.** `strict_write_follows_the_retries_of_another_thread`.
