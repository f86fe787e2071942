# K281: `cluster activate` just after a move has no effect

Status: fixed

**Found by** a model tester of the fixes of ownership and recovery. It exited 0, and no checkpoint followed.

**Cause.** It confirmed the recorded addresses, which were still the old ones.

**Fix.** The node that receives the command also confirms its own address and directory, and then those of the others.

**Tests.** `recovery/early_activate_has_no_effect`.
