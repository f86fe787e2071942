# K585: the retry of a remote write is applied again on a restored volume

Status: fixed. "Limit" has the remainder

**Found by** an independent test of histories, on release 0.4.0.

**How it showed.** A remote increment committed, and its reply was lost. The volume was exported, deleted and imported. The library's retry, or an HTTP repetition with the
same `transaction_id`, committed again. So did a retry on a fork that had taken its parent's name.

**Cause.** The node dated each remote write at the head. An import or a fork has the write's effect without its outcome record.

**Fix.** A write without a record gets `OutcomeUnknown` if either of these shows that the volume's first snapshot may contain it.

| Evidence | Covers |
| --- | --- |
| A library's call has begun before the import or fork, by its own clock, and has made several attempts | Its retries, also after a purge or in another cluster. A single attempt is sent again without its time, so a slow clock costs only a round trip |
| A deleted volume that had the name has committed that id | HTTP, and a new call with the same id, until that volume is purged |

**Rejected.** A volume id in the request: a caller whose first reply is lost has not learned it, so each first write would need another round trip.
The age of a retry, which needs no common clock: it failed after a purge, because the transport repeats the same bytes, and a request can wait for the link.

**Limit.** An HTTP request has only its id. After a purge, in another cluster, or if the deleted volume is a fork on another shard, a repetition equals a new write with a new id.

**Cost.** An optional field in the request. Until the replaced volume is purged, each remote write also searches its records. An id that an application uses again after it
has replaced a volume by an older file gets `OutcomeUnknown`.

**Test.** `remote/remote_write_is_applied_twice_after_restore`.
