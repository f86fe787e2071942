# K481: CPU time per commit rises when the caches are much smaller than the active data

Status: open

Found by `benchmarks/ageing.py`. In one hour, the gets per commit rose from 4.9 to 8.7, and the servers' CPU time per commit by 23%.
The rise had not ended. [ageing.md](../decisions/ageing.md#cpu-time) has the counts, the cause and a design.

**Test.** None: the benchmark takes an hour, and exits with code 1.
