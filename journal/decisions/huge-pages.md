# Huge pages for a node's heap, code and shared pages

## Problem
A node's profile is flat, and each step takes several times as long as in a loop ([worker-cpu](worker-cpu.md)). The executable has 50 MB of code, and a
loaded node has 2 to 3 GB of data. A node and its workers used no huge page, since [node-memory](node-memory.md) had disabled them for the whole process.

In a virtual machine, a miss of the TLB walks two sets of page tables. A chain of dependent reads, one in each of 8,192 pages, fits the second-level cache.
It took 32.5 ns per read with small pages, and 6.9 ns with huge pages (one run on a 2.1 GHz Xeon).

## Design
| Memory | How it gets huge pages |
| --- | --- |
| The heap of a node and of its workers | mimalloc requests them. It now returns only whole huge pages, so `khugepaged` has no partial one to fill again |
| The shared page cache | Each mapping is aligned. The node calls `MADV_COLLAPSE` on each further 2 MiB of frames, which works although `shmem_enabled` is `never` |
| Code and constants | The linker aligns the segments, and the node calls `MADV_COLLAPSE` on them. The workers map the same pages of the kernel's cache |

`MADV_COLLAPSE` needs Linux 6.1. For code it also needs support by the kernel and the file system. Where it fails, the small pages stay.
A store in its own process and a backup keep small pages, since they stream their data.
