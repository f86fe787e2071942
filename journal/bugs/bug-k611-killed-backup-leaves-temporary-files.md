# K611: a killed backup leaves files in a directory target that no expiry deletes

Status: fixed

**Found by** an independent test of backups, on release 0.4.0. 3.3 MB of a purged volume remained in `NAME#1`.

**Cause.** A put writes a temporary file and links it. Listings omitted such files, and also objects of the wrong length.

**Fix.** The expiry gives a temporary or truncated file the fate of the name that it was meant for, with the same proof. A writer whose temporary
file disappears repeats its put once.

**Rejected.** Deleting by age: a paused writer could still link the file, and the rows would outlast a short retention. The library also reuses the lowest
free number, so that writer could link the incomplete file of another. With the chosen rule, that can only happen to garbage.

**Limit.** The temporary file of an object that is still needed stays as long as that object.

**Tests.** `security/killed_backup_leaves_purged_rows`, `put_is_repeated_after_the_deletion_of_its_temporary_file`.
