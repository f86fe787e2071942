# K236: a repeated rebuild restores an expired volume

Status: fixed

**Found by** a model tester of the operator's tools. After a partly failed rebuild, a volume that was deleted and had
expired came back when the rebuild was repeated.

**Cause.** Only an explicit purge left a tombstone.

**Fix.** A shard keeps the ids that an unfinished rebuild has adopted, as for K49.

**Cost.** None.

**Tests.** `recovery/repeated_rebuild_restores_expired_volume`.
