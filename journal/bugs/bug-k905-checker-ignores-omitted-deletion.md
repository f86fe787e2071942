# K905: the SQL checker ignores what an omitted deletion has seen

Status: fixed, in the checker

## Found by
`sql` seed 11 of the seeded simulation, on a build near `6ed74db4`.

## Symptom
"P8: LSN 53 overwrites `s31.2` in (bonus, 1) from LSN 28, which was not shown".

## Cause
A device deleted the row (`s31.2`, 1, 2), and inserted key 1 again in a second write, as (`s53.1`, 1, 9). Another device changed only the amount, to 5.
The conflict listed the amount, and the application kept theirs. The resolution left out the deletion, and the second write stored the tag.

That is the documented merge by column. The other device had not changed the tag, and the first write's local run had seen it.
The checker looked only at the local run of the write that committed the change, and that run had seen no row.

## Fix
`is_seen_by_omitted_deletion` also accepts a value that an earlier write of the same resolution has deleted on the device, if that deletion
did not commit, and the committing write has inserted that key on the device.

## Test
`insert_overwrites_only_what_an_omitted_deletion_of_its_resolution_has_seen` has seven near misses, such as a deletion that saw another value.
The case `conflicts/reinserted_row_is_merged_by_column` shows on the real programs that the listing and the result equal those of an UPDATE,
and that a tag which the other device has changed is listed.
