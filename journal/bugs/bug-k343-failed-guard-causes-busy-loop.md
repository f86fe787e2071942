# K343: a failed guard makes a device resend its write without a delay

Status: fixed

## Found by
A model developer, with seed 1100310 of the simulation's `sql` workload.

## Symptom
A device sent one write 97,000 times within one instant of simulated time, and the seed never ended. No result was wrong.

## Cause
The server leaves a write undecided if its guard on an earlier write fails. While the reply for that earlier write was delayed, the device
sent the later one again at once, with the same guard.

## Fix
While an earlier write is in flight, that answer is a transient failure, with the usual backoff.

## Cost
The write can wait for up to one step of the backoff after the earlier outcome has arrived.

## Tests
`failed_guard_delays_its_write_while_the_earlier_outcome_is_missing`.
