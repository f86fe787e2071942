# K248: a repeated write changes its token's successor

Status: fixed

## Found by
A model developer, with the simulation's `single-writer` workload (seeds 43 and 20).

## Symptom
A committed write with a supplied id was repeated. Reads, later writes and its token then expected the result of applying it twice.

## Cause
The repetition ran on the device and became an entry, on a snapshot that already included the write. That lasted until its outcome
arrived, and again after a power loss, since the outcome was not durable. The case was racy because the first entry leaves the outbox only
when the replica moves.

## Fix
The replica remembers recent outcomes of supplied ids (K64). A repetition of one stores no entry, also online, where the servers answer it.
The outcome of any other repetition is made durable. K64 describes what such a one shows until then.

## Cost
An online repetition takes two round trips, or else one fsync.

## Attempts that failed
Storing no second successor for an id missed a first run that had left the token unchanged, and left the view wrong.

## Tests
The cases `outbox/k248_repeated_id_makes_token_conflict` and `writes/token_has_wrong_successor`, and the `single-writer` workload.
