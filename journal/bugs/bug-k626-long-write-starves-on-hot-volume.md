# K626: a long write starves on a hot volume

Status: fixed

**Found by** an independent test of the node's limits, at release 0.4.0.

**Effect.** A write of 0.5 s of CPU time was undecided after 45 s and 8 runs.

**Cause.** The sequencer remembers 8,192 decisions. The write's outcome lookup preceded its wait for a worker and its first run, so
it was too old at the turn. The node then gave up the worker and the result, and began again.

**Fix.** `Writer::request_turn` repeats only the lookup. Commits of pages and restores need no such step: another commit makes them stale.

**Tests.** `sandbox/long_write_starves_on_hot_volume`, which needs a fast machine to fail, and `sandbox/long_write_keeps_its_run_on_hot_volume`.
