# K738: After an upgrade, "mine" overwrites a newer commit of release 0.4.0

Status: open

**Found by** an independent test of the fix of K526. Release 0.4.0 has the fault too. `superseded-assignments.md` lists it as a limit.

**How it shows.** With release 0.4.0, an edit is refused, and the device commits a newer value. After the upgrade, "mine" stores the older value.

**Promise.** Only a force lets a device's older assignment replace its newer one.

**Cause.** Such a replica has no stored assignments, which counts as having made none.

**Proposed fix.** When a ledger of 0.4.0 has a failed entry and later sequences have left the outbox, set `unlisted_write`. "mine" then asks for a supplied value.
The case needs `build_release 0.4.0 637217c7` in `testing/cases/prepare`.

**Case.** `upgrade/k738_mine_overwrites_commit_of_earlier_release`.
