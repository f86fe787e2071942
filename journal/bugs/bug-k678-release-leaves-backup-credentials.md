# K678: after a failed read, `backup release` leaves the backup's secret key in the cluster's storage

Status: fixed

**Found by** an independent test of the operator's tools, on release 0.4.0.

**How it showed.** A restore from S3 is repeated with new credentials, so the cluster has two location records. The read of the second fails during `backup release`.
The command exits with 0, and so does a repetition without the fault. `restore-sources/00000001` stays, with the current secret key in plain text.
The case uses status 403. By reading, any error that outlasts the retries has that effect.

**Promise.** BK13: the restore stores the S3 credentials in the cluster's storage until the release.

**Cause.** `RestoreSource::read_records` takes an error after the first record for the end of the list, so that reads continue while a store is silent.
`delete_location` uses the same function. Once record 0 is deleted, no call finds the later ones.

**Fix.** `delete_location` lists the records, and fails if that listing fails. A repeated release also deletes a record that an earlier one has left.

**Test.** `security/release_leaves_backup_credentials`.
