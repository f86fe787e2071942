# K884: after an upgrade, a repeated write is applied twice on a fork that has replaced its volume

Status: fixed

**Found by** an independent test of the fixes of K817 and K818.

**How it showed.** Release 0.4.0 had deleted the volume, or had made the fork's parent. A repeated supplied id committed again.

**Cause.** The search needed a retired name and a lineage, and that release stores neither.

**Fix.** Every fork searches the deleted volumes with its name. An ancestor that its lineage lacks counts as wholly contained.

**Test.** `upgrade/fork_repeats_write_after_upgrade`.
