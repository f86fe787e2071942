# Patches that have not passed the full CI

Apply them in the order of their numbers with `git apply -3`, and then delete this directory. None has had an independent check.
Those numbered 3 are unfinished. `lazypage-simulation --workload sql --seed 2252` fails with "P7: dropped" after patch 1; it has
not been diagnosed, or run without that patch.
