# K417: five nodes stop reaching each other in a rolling restart

Status: open. No attempt was made

Found by the promise check at `5fbfdb13`, with seed 52, on a machine with a load of 70 to 130. Leaders lost their quorums repeatedly, also before the restart. From node2's restart
on, no restarted node got an answer from another, and the check went on restarting the rest. The run ended with `StuckCluster` and no export.

**Cause.** Not known. A model reviewer suspects the check's proxy, whose one thread scans `/proc` for each connection: 100 connections took it 1.9 s at a load of 13, and
peers time out after 3 s. A fault in the nodes' reconnection is not ruled out.

**Test.** None is deterministic.
