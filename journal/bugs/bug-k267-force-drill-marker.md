# K267: a drill's force blocks a later real one

Status: fixed

**Found by** a model tester of faults and the operator's procedures. The forced survivor did not serve.

**Cause.** The copy stored the membership marker of the next era.

**Fix.** That needs a confirmed address.

**Cost.** A node that is forced at a new address gets further voters only after `cluster activate`.

**Tests.** `recovery/force_drill_blocks_later_force`.
