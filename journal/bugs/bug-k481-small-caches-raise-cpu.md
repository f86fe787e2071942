# K481: CPU time per commit and memory rise when the caches are much smaller than the active data

Status: the memory is bounded; the CPU time is open

Found by `benchmarks/ageing.py`. [ageing.md](../decisions/ageing.md) has the counts, the causes and the designs.

**CPU time.** In one hour, the gets per commit rose from 4.9 to 8.7, and the servers' CPU time per commit by 23%. The rise had not ended.

**Memory.** Each blocking thread keeps freed memory, about 10 MB. Every runtime that read the caches could have 512 such threads.
The largest node measured had 185 threads and 2.3 GB after 16 minutes, with 100 MB of cache. Before a partial fix, one had 6.9 GB after an hour.

Reads of files now use the blocking threads of the main runtime, whichever runtime asks. It has at most 68 on eight cores: one for each of the 60 permits
for disk operations, so that a stalled disk blocks nothing else (K785), and one for each core for computations. The storage and peer runtimes have at most 8 each, and a QUIC thread 16.
Those run only computations. The hour of `ageing.py` was not repeated.

**Tests.** `burst_of_blocking_tasks_starts_a_bounded_number_of_threads`. None for the CPU time: the benchmark takes an hour, and exits with code 1.
