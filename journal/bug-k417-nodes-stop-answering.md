# K417: five nodes stop reaching each other in a rolling restart

Status: open. No attempt was made

Found by the promise check at `5fbfdb13`, with seed 52, on a machine with a load of 70 to 130. Leaders lost their quorums repeatedly, also before the restart. From node2's restart
on, no restarted node got an answer from another, and the check went on restarting the rest. The run ended with `StuckCluster` and no export.

**Cause.** Not known. The check's relays between the nodes have not been ruled out.

**Test.** None is deterministic.
