# K31: The upgrade from 0.1.0 refuses valid queued writes

Status: no loss remains: `KeepTheirs` is refused for a conflict of 0.1.0 without rows (`upgrade/k31_keep_theirs_discards_old_write`). The refusals under "What remains" keep their SQL

**Found by:** It was a known issue of release 0.2.0.

**How it showed.** A transaction that had caught a UNIQUE error was refused with that error. So was each write whose replica had
moved to a newer snapshot.

**Cause.** The conversion dropped the expectations, including the expected error.

**Fix.** It keeps them (see K51). Such a write commits if it reproduces them.

A `checked` write that has shown a provisional rowid is recorded with SQLite's own rule, and must reproduce its rowids. It then commits with them, or
conflicts if another device has taken one, as in 0.1.0. A write that names such a rowid requires it, and its old guards become a read token.

**What remains.** An earlier insert whose rowid was not shown gets a final one, so SQLite's rule no longer gives the shown rowid. A `script`
write has no expectation that could keep its rowid. Such writes, and those that name their rows, are refused with their SQL.

**Test.** The case `upgrade/upgrade_keeps_caught_constraint_error`.
The cases `upgrade/upgrade_keeps_shown_rowids` and, for what remains, `upgrade/k31_upgrade_refuses_write_that_showed_rowid`.
A model tester found that force then had no effect on such an insert: `upgrade/force_of_upgraded_insert_has_no_effect`.
