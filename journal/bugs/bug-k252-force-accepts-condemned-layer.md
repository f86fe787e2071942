# K252: a force accepts a layer that repair then deletes

Status: fixed

**Found by** a model tester of faults and the operator's procedures. A whole volume was lost.

**Cause.** K211's check trusted a listing. The survivor's store had missed the deletion, and learnt of it only later.

**Fix.** The forced shard also reads each newer checkpoint, and halts if its sweep would delete an object of the state.

**Cost.** It halts even if that sweep never ran. A rebuild then recovers the newer checkpoint.

**Tests.** `recovery/force_accepts_layer_that_repair_deletes`.
