# A job waits for its volume's worker

## Problem
On six 8-core machines, `national.toml` at scale 1 took 6.1 to 7.0 ms per commit, and 43% of that was in SQL workers. That is at least 2.6 ms,
against 1.1 ms at scale 0.1. A node had 2,100 active volumes. Its ten workers keep 50 MB each, or about 1,850 catalogs together.

So each catalog fits about once. But a job whose home worker was busy went to the first idle one. That worker read the schema, compiled the statements,
and dropped the catalog of one of its own volumes, whose next job did the same. At a small scale each worker has room for most volumes, so this did not show.
The cluster's executable had no symbols, so this cause was first inferred from the code.

## Design
| The home worker | Before | Now |
| --- | --- | --- |
| Is busy, and has free memory | Another worker | The same. Volumes with equal schemas, as in `morning.toml`, never fill a worker |
| Is full, and runs a job of the same volume | Another worker | The same. Such a volume is busy enough to stay in several workers |
| Is full, and runs a job of another volume | Another worker | The thread waits up to 2 ms. Then the volume gets a new home |
| Is full, and reserved for a busy volume's writes | Another worker, each time | The volume gets a new home |
