# K305: a resolution commits a later write that read the replaced value

Status: fixed

## Found by
A model tester of the clients.

## Symptom
A device claimed a job, read that it was the owner, and completed the job on that read token. After `KeepTheirs` for the owner, the
other device's job was completed (W5, P8.1). The same happened with a SELECT, a WHERE clause or a subquery in the later write.

## Cause
The listing keeps mine, so that read had no difference there. The resolution recorded it again without comparing it with the listing.

## Fix
A later write with a changed read that the listing lacks keeps its expectations, and so gets a conflict of its own. The choice is
still applied to it and to the writes after it. A write that only stores chosen values is exempt.

## Cost
`KeepTheirs` or `Values` can be followed by a second conflict, with `Read` rows. Two tests asserted the old behavior, and now
resolve that conflict before they compare the same final rows.

## Tests
`conflicts/keep_theirs_commits_write_on_outdated_token`, and `later_write_that_read_a_replaced_value_has_its_own_conflict`.
