# K896: abandoned requests fill a volume's due times

Status: fixed

**Found by** a model tester whose HTTP callers did not repeat a request after 429. Of 40 writes that returned at their due time, 28 were deferred again.

**Cause.** A volume stored 16,384 due times, each until 120 s after it had passed, and no further one.

**Fix.** `DueTimes` has an index by time. Above 16,384 entries, those that are 15 s overdue expire. At 262,144, a new one replaces the longest overdue.
Only more than 17,000 deferrals a second on one volume still leave a request without an entry.

**Not chosen.** A due time that is derived from the request's hash needs no table, but admits the share of all new requests that arrive in their own window.
A ticket would need a change of every client.

**Tests.** `deferred_write_is_admitted_beside_abandoned_requests` and `full_table_replaces_only_times_that_have_passed`.
The tester's case, with 600 HTTP writers, passed once after the fix. It is not kept, since it needs a volume that commits under 600 writes a second.
With 1,000 writers it exceeded 280 s on a busy machine. With slower writes, one of two runs had repetitions with 429, for a reason that was not recorded.
