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

**Second fix.** A deleted volume on another shard was not searched, such as a tenant that was forked from a template and is then replaced by an import.
The leader now asks each shard that has had the name. Only an import moves data between shards, so it asks only while the volume's import is younger than
`outcome_retention`. For a fork, only a commit from before its import counts. Such a write takes a round trip to each of those shards, and waits while one has no leader.

**Limit.** An HTTP request has only its id. After a purge or in another cluster, a repetition commits again.

In another cluster no fix is possible. Take one history in which the file contains the write, and one in which the first request was lost and another write made the same change.
The new cluster gets the same file and request. Only refusing every supplied id for `outcome_retention` after each import is right in both, and the HTTP API requires one in every write.
An export could list its ids only in a table or in free pages. It would then differ from the volume, and `VACUUM` would lose the pages.

After a purge, the shard could keep the ids. Their set is unbounded in the shard's state, and a filter of fixed size fills up and then refuses every write.
Keeping the volume's layers is what `volume delete` without `--purge` does.

**Cost.** An optional field in the request. Until the replaced volume is purged, each remote write also searches its records. An id that an application uses again after it
has replaced a volume by an older file gets `OutcomeUnknown`.

**Tests.** `remote/remote_write_is_applied_twice_after_restore` and `remote/k585_supplied_id_repeats_on_another_shard`.
`remote/k585_supplied_id_repeats_after_purge` is expected to fail.
