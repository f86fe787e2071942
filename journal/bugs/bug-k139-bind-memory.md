# K139: `bind` exceeds a worker's memory limit

Status: fixed

Found by a model tester of `checked` and `script` writes. A worker reached 976 MiB.

**Cause.** All values were copied before the check, and only SQLite's heap was limited.

**Fix.** The size is checked first. A worker also aborts if its whole heap grows by 128 MiB more than SQLite's limit,
plus eight times its script, which is `LimitExceeded`.

**Cost.** One atomic operation for each allocation of a worker.

**Tests.** `sandbox/bind_values_exceed_memory_limit`, `only_growth_above_the_limit_aborts_the_process`.
