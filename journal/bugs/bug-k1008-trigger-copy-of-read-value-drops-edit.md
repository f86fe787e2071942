# K1008: `mine` drops an edit after a trigger has copied the current value

Status: fixed. No release had it.

**Found by** an independent test of the fix of K950.

**How it showed.** A newer INSERT read a job's price, and its trigger stored that price again. `mine` then left out the older edit of the price.

**Cause.** That fix counted a trigger's unchanged cell as assigned, even if its write had read it.

**Fix.** It counts only if the write has not read that column.

**Test.** `conflicts/k1008_trigger_copy_of_read_value_drops_edit`.
