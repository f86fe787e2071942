# K371: reads omit an offline `script` write through a view

Status: fixed

**Found by** a model tester of the core.

**How it showed.** The INSTEAD OF trigger of an offline UPDATE or DELETE needed a missing page. Reads returned the older rows, and the write
then committed (L1, P9.2).

**Cause.** The device skipped the trigger, so the statement changed no row. `replay_script` took that conflict for a guard that fails on the snapshot.

**Fix.** A conflict counts as such only if the run has skipped no write. Otherwise the write's tables are unreadable until it can run (L4).

**Cost.** Offline, those tables are also unreadable if the guard does fail.

**Test.** `reads/skipped_view_trigger_shows_older_rows`.
