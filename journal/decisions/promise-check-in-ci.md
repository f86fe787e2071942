# The promise check in CI

**Problem.** CI did not run `testing/promises`. That check also passed on release 0.3.0, where a rolling disk replacement could lose
every object, because it never cut a store off. Its self-test mutated the run's own history, and failed if that lacked a
suitable event. That happened once in 15 runs of 150 s.

**Faults.** Store connections now pass the partition proxy too. The new faults cut the links between stores, replace every disk in
turn, and replace store disks during that partition. With `--zones`, others kill, pause or wipe a zone, or recover without it.
`--complete-faults` runs each listed fault at least once, so a slow machine skips none.

| The self-test | Verdict |
| --- | --- |
| Skips a mutation that the history does not permit | A short run would then prove less, silently |
| Uses a recorded history | Megabytes that nobody can review |
| **Uses a fixed history of 18 events, built with plain SQLite** | Chosen. All 38 mutations and all oracles are unchanged |

A fixed history cannot show that the devices still record what the oracles read. So a run must also reach each of nine checks at
least once, and a run of 120 s two rare ones too. In the run below, the lowest of the nine counts was 234.

| CI's command on | Result |
| --- | --- |
| Release 0.3.0 | Fails: no volume can be exported. That run took 13 minutes, so CI stops at 5 |
| The code with exact store readiness | Passes: 3,092 commits and 6 server faults, in 125 s at a load average of about 50 on 32 cores |

## Reboots, and the features of 0.4.0

**Problem.** Once a restarted process could rejoin with a majority, the combined faults kept its sync record, so they no longer reached the
recovery after a reboot. CI also ran only with zones.

Every stop of a node now decides whether it is a reboot, in one function. `FAULT:reboot` and `FAULT:restart` fix that choice, and the run fails
unless it has then deleted, or kept, a record that existed. CI runs two clusters side by side, with and without zones. Each reboots all nodes,
and restarts all processes. Four clusters, one for each combination, would need about 14 cores.

Forks, the change feed and backups reuse the model: each copy is recorded under its source's name and LSN. [promises-0.4](../results/promises-0.4.md) has the runs.

| What failed | Remedy |
| --- | --- |
| The check took a restore point's listed time for a lower bound, as the guarantees said. 112 restored volumes in two runs lacked earlier commits | The sentence was wrong. The bound is the lag of `backup status` |
| A Python device costs about 60 ms of CPU for each commit, so 100,000 commits would take 20 cores for 5 minutes, without any outage | Two of the release's four clusters also carry `lazypage-sim`, at about 12 ms |
| On the check's caches of 256 KiB, the simulator's 16 databases committed 8 writes/s, and never drained | Those two clusters have 32 MiB, and commit 160/s. The other two keep the small caches |
| Draining 170 replica directories in turn took 190 s on a busy machine | Eight at a time |
| With six nodes on a busy machine, leaders lost their quorum every few seconds | The partition proxy shared the interpreter lock with the operator's exports. It is now a process. Its gain was not measured by itself |
