# K820: `backup restore --at` refuses a token of the restored volume itself

Status: fixed

**Found by** an independent test of the fix of K752, in 2 of 2 runs.

**How it shows.** A token is issued 15 s after the last command of its volume's shard. The volume is backed up, purged, created again and backed up again.
After a restore of the first point, that token gets `PermissionDenied`, although it is older than the point. A new token works.

**Cause.** For a purged volume, `add_later_namesakes` starts the refused period at `header.time`, which is the time of the shard's last command.

**Fix.** It starts at the time that the point has for that shard, which precedes its capture.

**Case.** `security/k820_restore_refuses_token_of_purged_volume`.
