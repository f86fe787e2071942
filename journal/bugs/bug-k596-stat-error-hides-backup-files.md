# K596: one failed `stat` hides a file of a directory backup

Status: fixed

## Found by
An independent, model-run test of disk faults.

## Symptom
With one EIO from `statx`, `backup restore --verify` used an older point, and `backup run` deleted a retained point or all held objects.
Both exited with 0.

## Cause
`LocalFileSystem::list` of `object_store` filters by `Path::is_file`, which is false after any error. The expiry deletes what the listing
does not justify.

## Fix
Every listing of a backup goes through `Repository::list_files`. For a directory it uses `read_dir`, and fails on each error but `NotFound`.
A missing root also fails. No other code uses `LocalFileSystem`. The restore also no longer discards the errors of its first lookup of the
point.

## Rejected
Listing twice: a lasting error hides the file both times.

## Cost
None.

## Tests
`recovery/stat_error_hides_files_of_directory_backup`, `listing_fails_unless_a_file_or_prefix_is_known_to_be_absent`.
