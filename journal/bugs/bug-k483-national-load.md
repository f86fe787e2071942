# K483: Six 8-core servers do not serve the national workload

Status: open

On separate machines, `national.toml` at scale 1 reached 3,700 to 4,100 of its 5,000 commits a second, at over 6 ms of CPU per commit. The largest database
got less than half of its rate. [national-0.4.md](../results/national-0.4.md) has the runs, the profile and the designs.

**Test.** None: it needs 16 machines.
