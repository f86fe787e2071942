# T8: a script with a limit of 2 s uses 4.5 s of CPU time

Status: fixed

Found when `sandbox/snippet_cpu_limit` failed 2 of 5 runs on a loaded machine.

**Cause.** In 1 of 6 further runs, with 4.8 s, `lazypage_worker_scripts_total` showed one run on each of two nodes: the
leader had changed meanwhile. That a new cluster's leader balancing did this is inferred.

**Fix.** A long script postpones balancing by 10 s, at most once a minute on each node. A failover still repeats it.

That left 3 of about 25 runs failing under load: the first balancing began just before the script, and the old leader ran
it to its limit. A node now ends the run when its term ends.

**Cost.** Balancing can be that much later.

**Tests.** `sandbox/snippet_cpu_limit`, unchanged.
