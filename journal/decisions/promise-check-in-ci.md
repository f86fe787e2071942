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
