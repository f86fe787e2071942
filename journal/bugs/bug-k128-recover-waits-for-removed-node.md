# K128: `cluster recover` waits for a removed machine

Status: fixed

**Found by** a model tester of the operator's tools. The metadata group never recovered.

**Cause.** A recovery assumes that its own log may lack the newest membership, and so asked the previous voters.

**Fix.** Under `cluster recover`, the operator asserts that no disk is an older copy, so the node's own intact log
counts.

**Cost.** None.

**Tests.** `replication/recover_waits_for_a_removed_machine`.
