# K481: CPU time per commit and memory rise when the caches are much smaller than the active data

Status: open

Found by `benchmarks/ageing.py`. [ageing.md](../decisions/ageing.md) has the counts, the causes and the designs.

**CPU time.** In one hour, the gets per commit rose from 4.9 to 8.7, and the servers' CPU time per commit by 23%. The rise had not ended.

**Memory.** Each blocking thread keeps freed memory, about 10 MB. Two runtimes read the caches, and each may have 512 such threads.
So the calculated bound is 10 GB for each node, beside its budget. The largest node measured had 185 threads and 2.3 GB after 16 minutes, with 100 MB of cache.
Before a partial fix, one had 6.9 GB after an hour. The remedy is `max_blocking_threads` on both runtimes, or a fixed pool for file reads. Neither is built.

**Test.** None: the benchmark takes an hour, and exits with code 1.
