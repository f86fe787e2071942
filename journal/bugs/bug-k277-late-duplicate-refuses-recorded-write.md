# K277: a late duplicate refuses a write with `SnapshotExpired`

Status: fixed

**Found by** the simulation's `shared-tokens` workload, seed 96.

**How it showed.** During a storage outage, a write of the only writer was refused with `SnapshotExpired`, and blocked later ones.

**Cause.** An early request asked the server to record the write on snapshot 39. The device then recorded it itself, moved on and
released that lease. The server decided the old request last, and stored its refusal.

**Fix.** The server leaves such a write undecided. A device that still needs the snapshot cancels it with that error.

**Cost.** That refusal takes one more round trip.

**Test.** `late_request_for_a_recording_does_not_refuse_a_recorded_write`.

The device's cancellation carried a second sync, which downloaded a page twice and failed
`expired_snapshot_is_reported_and_the_next_sync_keeps_pages_and_outbox` in 10 of 60 runs. Beside a requested sync it now carries none.
