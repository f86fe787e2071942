# K738: After an upgrade, "mine" overwrites a newer commit of release 0.4.0

Status: fixed

**Found by** an independent test of the fix of K526. Release 0.4.0 has the fault too. `superseded-assignments.md` lists it as a limit.

**How it shows.** With release 0.4.0, an edit is refused, and the device commits a newer value. After the upgrade, "mine" stores the older value.

**Promise.** Only a force lets a device's older assignment replace its newer one.

**Cause.** Such a replica has no stored assignments, which counts as having made none.

**Fix.** The first opening marks each failed entry that an applied or removed write follows, and each retry. For a marked entry, a cell counts as newer if it has neither
the value that the write saw nor the one that the refusal reported. "mine" then fails, and asks for a supplied value.

**Rejected.** Counting every changed cell as newer, as for an unlisted write. That refuses "mine" after each wake in which another write has committed.

**Cost.** A refusal reports only the first statement that differs. For a conflict in another statement of a marked entry, or after another commit of the office, "mine" needs
a supplied value. A newer write that has stored the reported or the original value again is not detected.

**Case.** `upgrade/k738_mine_overwrites_commit_of_earlier_release`.
