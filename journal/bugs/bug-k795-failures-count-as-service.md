# K795: volume admission counts failures as service

Status: fixed

## Found by
A review of the design. It was not reproduced on running servers.

## Symptom
Cancelled and failed requests raised a volume's estimated rate, so it admitted more. Also, all deferred queries of one token shared a due time,
and only the first to return was sure to be admitted.

## Cause
Dropping a `BacklogGuard` counted its cost as served. A query's key was its device's name.

## Fix
Only decided writes and complete replies count. A query's key includes its SQL and parameters, and each deferral of a key has its own due time.

## Cost
One hash of each remote query.

## Tests
`cancelled_requests_do_not_raise_the_limit_of_their_volume`, `query_has_the_same_key_only_as_its_retry` and `each_deferred_read_of_one_key_has_its_own_due_time`.
