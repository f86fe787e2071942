# K395: `volume list` fails in a storage outage after a rebuild

Status: fixed

A lead from the check of K298, which a model developer reproduced in the shard's tests, not on a cluster.

**Cause.** A shard whose predecessor had stored no checkpoint did not record that its rebuild was complete. So each listing looked for
volumes in object storage.

**Fix.** It records an empty report. A shard whose rebuild reports a failure still reads the storage, since the objects may be restored.

**Test.** `a_rebuilt_shard_that_had_no_checkpoint_lists_its_volumes_in_a_storage_outage`.
