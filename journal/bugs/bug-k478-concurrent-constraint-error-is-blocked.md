# K478: a constraint error beside a refused write is reported as `Blocked`

Status: fixed

A table has a unique column that holds "a". One replica inserts "a", "b", "b" and "c" concurrently, as an ORM does. In 27 of 200 runs the second "b"
failed with `Blocked`, naming the refused "a", instead of `SqlError`. Nothing was applied.

The first guess, `require_failed_entries`, was wrong. The second "b" fails on the device, so it never gets keys, and
`find_provisional_dependents` compared it with the refused write by table. That is needed if the application was told that the earlier write is queued, since
the failure may come from that write's rows. Here both calls were still waiting for their outcomes.

A write whose run on the device has failed now depends by table only on writes that a call has returned as accepted. `require_failed_entries` already had that rule for
a write that is made a moment later. A rowid or key that the write contains still makes it depend on the write that showed it.

`concurrent_inserts_have_the_errors_of_sequential_ones` generates the values and the delays. It passed 400 seeds with the fix.
