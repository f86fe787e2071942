# K957: "mine" is refused after two edits of a row whose trigger copies a column

Status: fixed

**Found by** an independent test of the second fix of K739, which caused it. No release has it.

**How it showed.** An UPDATE trigger copies an item's label to its job. The rename of an item was refused, and a newer edit of its amount committed. "mine" failed, and advised "theirs", which failed too.

**Cause.** The newer trigger had fired on a row that lacked the older write, so its value was not final. No rule accepted the older trigger's value either.

**Fix.** That value stays if the older write changes a column of the common row from the newer trigger's value to its own trigger's value. The error no longer advises "theirs".

**Limit.** A still newer edit of another row with the same old label is not noticed. A trigger that transforms the column still makes "mine" fail.

**Test.** `conflicts/k957_mine_is_refused_after_two_edits_of_firing_row`.
