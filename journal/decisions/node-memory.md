# Why a node's memory kept growing

## Problem

In 30 minutes at peak load, nodes with a 2 GB cache grew by about 30 MB a minute, to 5.6 to 6.4 GB.

## Wrong guesses

- **Leases.** 1,300 syncs/s at 382 B a lease is 30 MB a minute, an exact match. But `lease_count` stayed level, at
  about 1.5 for each device. Reading that code did find a leak of another size (`shard-garbage-collection.md`).
- **SQLite's connections.** They use the C library's allocator, whose arenas `/proc/PID/smaps` shows apart: 244, 267 and
  282 MB at minutes 5, 10 and 15 of a full-scale run, beside 1.8, 2.9 and 3.5 GB in mimalloc's.

## Causes

**Transparent huge pages.** mimalloc asks for them, and returns free ranges of 64 KiB to the kernel after a second.
`khugepaged` then merges any 2 MiB range with one resident page into a huge page again, at a fixed rate. So resident
memory rises steadily towards all the address space that the heap has ever used, whatever the heap holds.

One run of `soak.toml --scale 0.1` with a 64 MB cache, which was full after 2 minutes, and another setting on each node.
The machine was busy with other work. The first node also led the hot volume. MB resident in mimalloc's ranges:

| Minute | 3 | 5 | 7 | 11 |
| --- | --- | --- | --- | --- |
| Default | 812 | 869 | 996 | 1,367 |
| No huge pages | 343 | 367 | 392 | 430 |
| No huge pages, and free ranges returned at once | 336 | 364 | 383 | 415 |

The stores had had the same problem (`object-store.md`), and their fix covered a node only if it shared their process.

**Entries of deleted objects.** Nothing removed them from the cache, so it always filled up. The quarter for decoded
indexes did so slowly, since most entries are small: in a full-scale run the cache took 11 to 17 minutes to reach its
limit. A sweep now evicts what it deletes.

Without huge pages, resident memory still rose by about 10 MB a minute above, so a leak was possible. heaptrack, on one
node of `soak.toml --scale 0.02` with an 8 MB cache and 60 s of retention, found none: from minute 2 to minute 10, the heap
moved between 80 and 104 MB with every flush, and neither bound rose.

## What it costs

Three 4-core VMs, `soak.toml` in script mode at 1,665 commits/s for 50 s, one run each:

| Setting | Node CPU per commit: user, system | Whole machines | Resident memory |
| --- | --- | --- | --- |
| Default | 2.76, 0.83 ms | 5.28 ms | 1,670 to 1,760 MB |
| **No huge pages, free ranges returned after 10 s** | 2.90, 0.79 ms | 5.36 ms | 1,415 to 1,670 MB |
| Huge pages, returned whole and after 10 s | 2.79, 0.82 ms | 5.18 ms | 1,785 to 1,875 MB |

The differences are 1 to 3%, near the noise. The last setting keeps every partly used huge page, so it was not chosen.
The delay of 10 s was not measured by itself.

Nodes have since adopted the last setting ([huge-pages](huge-pages.md)). Stores keep the second.

## Result

In 30 minutes at 3,000 commits/s, each node stayed within 10% from minute 18 on, at 3.7 to 4.4 GB (`results-storage.md`). That
is still up to 2.3 GB beside the cache, in tails, connections, the executors' pages and free memory; it was not broken down.
