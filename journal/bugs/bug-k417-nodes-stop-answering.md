# K417: five nodes stop reaching each other in a rolling restart

Status: fixed in the test's proxy. The cause is inferred, since the original logs are gone

Found by the promise check at `5fbfdb13`, with seed 52, on a machine with a load of 70 to 130. Leaders lost their quorums repeatedly, also before the restart. From node2's restart
on, no restarted node got an answer from another, and the check went on restarting the rest. The run ended with `StuckCluster` and no export.

**Cause.** All peer connections pass through the check's proxy, which is one Python thread. For each new connection, another thread of
that process searched `/proc/net/tcp` for its owner, and held the interpreter lock meanwhile. Those tables list every socket of the machine.
When the searches delay the forwarding by over 3 s, the peers time out and connect again, and each new connection adds a search. A restart opens
dozens at once. That explains why leaders lost their quorums before the restart, and why no restarted node got an answer.

**Evidence.** Five nodes, `rolling_restart`, seed 52, a load average of 150, one run each. The tables were padded to emulate a busy machine,
with more rows than the original can have had.

| Searches run in | Added rows | Longest delay of the proxy's loop | Result |
| --- | --- | --- | --- |
| Threads | 0 | 0.5 s | Passes |
| Threads | 400,000 | 75 s, while connections rose from 162 to 929 | The cluster never becomes ready |
| Other processes | 400,000 | Not measured | Passes. The longest stall of commits was 0.44 s |

The servers were the same in all three runs.

**Fix.** The searches run in a pool of processes.
