# K579: One bulk update of a wide table stops a consumer

Status: fixed

## Found by
An independent, model-run test of the connectors.

## Symptom
After an update of 110,000 rows with 40 NULL columns, every read failed with `UnsupportedVersion`. One read of 55,000 rows with 1,000 columns took 1.9 GB on the node.

## Cause
The node counted a NULL as 1 byte. The client's decoder counts 32, and refuses a batch above 256 MiB.

## Fix
The comparison also counts the memory of the decoded records. Above 240 MiB, the commit is `too_large`. A value counts at least 8 bytes towards a batch of 1 MiB,
so the other commits of a batch fit in the remaining 16 MiB. The request is charged for its values.

## Rejected
Counting 32 bytes for each value towards the 64 MiB: an update of 50,000 such rows, which 0.4.0 lists, would become `too_large`.

## Cost
A commit of about 7 to 8 million values is now `too_large`. The node reserves 64 MiB before a large comparison, and the rest only after it.

## Tests
`feed/wide_commit_stops_consumer`, `records_of_any_width_are_limited_by_their_memory`.
