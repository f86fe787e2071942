# K31: The upgrade from 0.1.0 refuses valid queued writes

Status: partly fixed. A write that has shown, names or computes a value from a provisional rowid is still refused.

**Found by:** It was a known issue of release 0.2.0.

**How it showed.** A transaction that had caught a UNIQUE error was refused with that error. So was each write whose replica had
moved to a newer snapshot.

**Cause.** The conversion dropped the expectations, including the expected error.

**Fix.** It keeps them (see K51). Such a write commits if it reproduces them.

**What remains.** Provisional rowids cannot be kept, since other devices take the same ones.

**Test.** The case `operations/upgrade_keeps_caught_constraint_error`.
