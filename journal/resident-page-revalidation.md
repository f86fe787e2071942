# Telling a device which of its pages are still valid

## Problem
After a long sleep, the exact summary can take seconds on the bad link, and so can uploading a
large resident set. A wake must wait for neither.

## Options
- **A. The exact summary in every sync.** Its size grows with the commits missed.
- **B. A summary limited to the resident set.** Nodes keep no state per device, so the device
  uploads the set. Its size grows with the cache.
- **C. Declare the working set only, and revalidate other pages when they are touched.** At most
  384 recent pages and the pinned ones are declared. The exact summary is added only if it fits in
  2 KB. Both directions are bounded.

`sleeper.toml`, scale 0.1 (a 2 GB volume; "far" is 50,000 commits behind and "near" 100; 20 devices
per group), `script`, `--load-multiplier 3 --duration-s 35 --shards 4`, one run each on an 8-core VM.
The large cache is `--resident-percent 10`, about 52,000 pages; the small one is about 100. Times are
`wake_to_first_ack` p50 / p99 in ms, and sizes are KB per wake. Cold devices took 2650 / 2820.

| Option | Resident | Far | Near | Far: down, up |
| --- | --- | --- | --- | --- |
| A | 100 | 2378 / 2514 | 1503 / 1598 | 186.5, 15.2 |
| A | 52,000 | 2347 / 2544 | 1509 / 1590 | 188.8, 15.3 |
| B | 52,000 | 4632 / 4990 | 3969 / 4843 | 176.6, 97.4 |
| B and C (the same for a small cache) | 100 | 2323 / 2456 | 1501 / 1586 | 180.8, 15.1 |
| **C** | 52,000 | 2303 / 2547 | 1509 / 1589 | 182.5, 15.2 |

B costs 2.3 s even when little has changed, which is slower than having no cache.

I expected A to be far worse than it was. Here the summary is only about 6 KB, or 50 ms, because
this workload's changes fall in long runs of open jobs and appended pages, which gap coding makes
small. The design's estimate of 350 KB was for scattered changes at ten times this scale. C is kept
because its cost does not depend on how an application's changes are distributed.

The far device is only 0.35 s faster than a cold one: it downloads nearly as much, probably because
after that many commits few of the pages that its queries touch are ones that it has.

## What C costs
If the summary does not fit, pages outside the working set cannot be read offline until
`revalidate_cache` has fetched it. Online, a query that touches such a page revalidates that one for
a few bytes, but may download others that it already has, since they were not declared.
