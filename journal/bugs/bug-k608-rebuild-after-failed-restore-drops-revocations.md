# K608: a rebuild after a failed restore serves revoked devices

Status: fixed

## Found by
An independent, model-run test of earlier leads.

## Symptom
The restore failed while it stored the revocations. `volume list` advised `cluster rebuild`, which adopted the volumes without them.

## Cause
The restore staged the volumes before it stored the revocations.

## Fix
It stores the revocations first. The error of an unfinished restore names `backup restore`. `cluster rebuild` refuses a cluster in which a
restore has reached only some shards.

## Rejected
Refusing each rebuild of an unfinished restore on the servers: the restore sends the same request, and a rebuild is the only way on if the
backup has been lost since.

## Cost
None.

## Tests
`security/rebuild_after_failed_restore_drops_revocations`, `partial_restore_has_stored_its_revocations_and_refuses_a_rebuild`.
