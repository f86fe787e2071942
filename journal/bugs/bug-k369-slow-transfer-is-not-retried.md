# K369: a slow export or import fails at the first node restart

Status: fixed

Found by a model tester of the operator's tools. One range took longer than `--timeout` with steady progress, and the first transient
error after that was final (O3, R1).

**Cause.** `Admin` and the transport's failover both measured their timeout from the start of the request.

**Fix.** Each frame of pages restarts the timeout of `Admin`, as does a first `Overloaded`. The transport does not count the time for which
a failed attempt was uploading, or its node was reporting progress.

**Cost.** A repetition starts its range again, so only 16 attempts count in this way. On a link that is always cut before a range ends,
the call fails that much later.

**Test.** `import_export/slow_transfer_fails_in_rolling_restart`.
