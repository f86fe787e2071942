# K590: A consumer that is created before a restore misses the restored rows

Status: fixed

## Found by
An independent, model-run test of the connectors.

## Symptom
The consumer's first commit of a restored volume had LSN 3, and was complete.

## Cause
Only commits and forks created a position. The adoption of a volume, by a restore or a rebuild, did not.

## Fix
The adoption makes the head unread. It is delivered as an incomplete commit with the event `recovery`. A client of 0.4.0 shows the event `pages`.

## Rejected
Deleting the consumers at an adoption: a service that creates its consumer at each start would never see the error.

## Cost
One field in the command and one in a position, from cluster version 5.

## Tests
`feed/consumer_misses_restored_volume`.
