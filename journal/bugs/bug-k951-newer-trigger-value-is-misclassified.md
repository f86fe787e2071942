# K951: "mine" drops an older maximum, or restores a value without the one derived from it

Status: fixed

**Found by** an independent test of the fixes of K526 and K739, which caused it. No release has it.

**How it showed.** An UPDATE to 9 was refused. A newer trigger with `WHERE price < new.price` stored 5, and "mine" left 5. With a trigger that also stores
`total = price * 2`, "mine" restored the newer price beside the total of the older one.

**Cause.** The class of a trigger's value ignored its conditions. The restoring UPDATE had only the copied columns.

**Fix.** A newer trigger's value supersedes an assignment only if it is a copy, or if the resolved writes change nothing that the trigger reads. Otherwise the conflict
lists both values. A column that is computed from restored columns is restored with them. If it has another input that the write changes, "mine" fails and names the column.

**Tests.** `conflicts/k951_newer_trigger_value_is_misclassified` and `conflicts/k739_resolution_keeps_order_of_other_triggers`.
