# Returning an idle server's memory

## Problem
After 4,000 watchers had left, a leader kept 466 MiB, against 36 MiB before. A repeated load added little, which suggested free memory and no leak.

## Cause
A temporary build logged the anonymous resident memory after each step of a release. No step frees a live object, so all that it returned was free.
One node, 15 s after 3,000 HTTPS connections had closed, with 88 MiB before them:

| Step | MiB | CPU time, ms |
| --- | --- | --- |
| None | 279 | |
| `mi_collect` on one thread, which returns whole free huge pages | 275 | 0.4 |
| The same on each worker, after it has emptied its stacks of free blocks | 193 | 11 |
| Parts of huge pages are returned too | 85 | 8 |
| `malloc_trim` | 81 | 1.5 |

So one call of `mi_collect` would have gained 2%. Only its owner frees a page of mimalloc, and an idle thread never looks at its pages.
And a few long-lived objects keep most [huge pages](huge-pages.md) in use.

## Design
A thread reads the process's CPU time once a second. After each 15 s below a tenth of a core, it runs those steps. That repeats, because QUIC
connections end by a timeout. A release that finds nothing takes about 5 ms of CPU time.

`khugepaged` [would fill the returned parts again](node-memory.md), so the heap gets `MADV_NOHUGEPAGE` until the next busy second.
`PR_SET_THP_DISABLE` was not used, since new workers would inherit it.

## Result
Three nodes with four cores, and 2,000 watchers, first over QUIC and then over HTTPS. PSS of each node in MiB, without its workers. One run each, side by side on a busy machine.

| | Before the change | After |
| --- | --- | --- |
| After the import | 147, 44, 40 | 140, 39, 45 |
| QUIC: under load | 237, 123, 104 | 257, 109, 123 |
| 70 s later | 249, 128, 111 | 83, 57, 59 |
| HTTPS: under load | 330, 164, 144 | 258, 104, 103 |
| 130 s later | 343, 165, 146 | 84, 56, 59 |

## Cost, and what remains
- Under load, no request runs further code. After an idle period, the split huge pages stay small until `khugepaged` has merged them, by default 96 MiB a minute.
  That was not measured. Huge pages for the whole heap save 2 to 5% of the CPU time.
- A release pauses each worker for its collection, and for up to 2 ms more.
- Caches stay, and so does the free memory of idle SQL workers. A server that never falls below a tenth of a core releases nothing.
