# K781: an offline write returns a refusal, and is applied later

Status: fixed

## Found by
Repeated runs of `outbox/generated_concurrent_resolutions` on a loaded machine: "failed but applied" in 1 of 15 runs, and then in 8 of 600 rounds.

## Symptom
`execute` on an offline replica raised `Blocked` without `is_queued`. The write stayed in the outbox, and a resolution of its cause committed it.
An application that repeats a failed write would apply it twice.

## Cause
`wait_if_online` returned the outcome of every handle that had one. That is meant for the repetition of an earlier write. But another thread can set the
replica online, and receive a refusal that blocks the new write, before the call checks its handle. Only an online submission claims and removes its refused write.
A probe counted four errors whose write stayed in the outbox, all of offline calls, and four violations, in the same 240 rounds.

A transaction or a commit of raw pages had a second way there: the replica went offline between two reads of that flag.

## Fix
A call that has queued its write offline always returns `Queued`. A sync reports the refusal, as for any queued write.

## Test
`outbox/generated_concurrent_resolutions`: no violation in 600 rounds with the fix. It finds the bug only by chance, since no hook lies between the submission and the check.
