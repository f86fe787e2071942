# K752: after `backup restore --at`, the token of a later volume opens the earlier one

Status: open

**Found by** an independent test of the fix of K584 and K607.

**How it shows.** `staging` of customer a is purged, and created again for customer b. Both are backed up. After a restore of the first point, a token for b's volume
reads and deletes a's rows. `volume undelete` refuses such a token.

**Promise.** A2, and K584: a token for a volume opens no other volume of that name.

**Cause.** The restore takes the revocations from the newest point, but the uses of names from the chosen one.

**Proposed fix.** If the newest point shows that another volume has had a restored name, add a refused period from the chosen point to the restore.
Also adopt the newest point's names as retired, so that a name which the restore has lost counts as used.

**Case.** `security/k752_restored_volume_accepts_token_of_successor`.
