# K752: after `backup restore --at`, the token of a later volume opens the earlier one

Status: fixed

**Found by** an independent test of the fix of K584 and K607.

**How it showed.** `staging` of customer a is purged, and created again for customer b. Both are backed up. After a restore of the first point, a token for b's volume
reads and deletes a's rows. `volume undelete` refuses such a token.

**Promise.** A2, and K584: a token for a volume opens no other volume of that name.

**Cause.** The restore takes the revocations from the newest point, but the uses of names from the chosen one.

**Fix.** Each shard also reads its state in the newest point, and for a volume that has lost its name there, that of the name's home shard. If another volume has or had the
name, the restored one refuses the tokens from its deletion until the restore. If it was purged, that period starts at the shard's last command before the chosen point (K820).
The newest point's other names count as used, so a new volume with a lost name refuses the earlier tokens too.

**Rejected.** Refusing the later tokens of every volume that was deleted after the chosen point. An accidental deletion is the usual reason for `--at`.

**Limits.** A namesake that no point has seen is unknown. If the newest state is damaged, the shard logs that and uses the one before.

**Cost.** A restore of an earlier point reads more states. A lost volume that is created again needs new tokens, unless `import --restore` creates it.

**Test.** `security/k752_restored_volume_accepts_token_of_successor`.
