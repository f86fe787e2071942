# K879: an undelete after a namesake gives false conflicts to devices of 0.4.0

Status: fixed

**Found by** an independent test of the operator's tools. The fix of K582 had caused it.

**How it showed.** A volume was deleted, another one had its name for a while, and it was undeleted. Each write on a read token of 0.4.0 from before the deletion got `Conflict`.

**Cause.** Such a token has only a time, and the lineage stored only the end of the other volume's period.

**Fix.** It also stores the start.

**Test.** `upgrade/undelete_after_namesake_refuses_earlier_device`.
