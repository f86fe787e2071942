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

## What it gains
The load is the morning's wake on one node with four cores, at its share of scale 1: 5,400 devices in 24 s, on 500 volumes of up to 50,000 rows and
one of a million. The variants ran side by side on an otherwise idle 32-core AMD EPYC VM, with a temporary switch. They changed cores between rounds.

| ms per commit | Small pages | Heap | Heap and shared pages |
| --- | --- | --- | --- |
| Four variants at once, with a compiler on three other cores | 1.672 | 1.593 and 1.633 | 1.601 |
| Another VM, round 1 | 1.422 | | 1.299 and 1.353 |
| Round 2 | 1.473 | | 1.318 |
| A part of `national.toml` ([load](worker-homes.md#what-it-gains)) | 3.662 | | 3.456 |

That is 4 to 11% less. Two figures in a cell are of equal configurations, and show the noise. The heap alone gave 2 to 5%, and the shared pages' own gain is within the noise. A first round is omitted: it overloaded the machine,
and 84 to 96% of its wakes completed, with 2.40, 2.16 to 2.22 and 2.11 ms in the order of the columns.

**The gain for code is not measured.** Neither VM mapped any with huge pages. The second had Linux 6.18, which refused `MADV_COLLAPSE` for a file on ext4. On Linux 7.3,
a node had 43 of its 52 MB mapped so, but that machine was too busy to time it.

**Cost.** The servers' PSS after the load rose from 2,160 to 2,420 or 2,470 MiB, and from 1,700 to 2,170 MiB in `national.toml`. That of an idle node rose from 29 to about 90 MiB.
A page fault can now wait for the kernel to compact memory, where `defrag` is `madvise`. No run of an hour has checked that the heap stays level with this purge size.

**Wrong guess.** [request-batches](request-batches.md) dismissed huge pages from a chain of reads that missed all caches, where the page walk is a fifth of the time.
Most of a node's accesses hit a cache, and then the walk is most of it.

## Build settings that were not adopted
| Option | Result |
| --- | --- |
| Thin LTO with one codegen unit | 1.325 against 1.318 ms, in one round. The build took 455 s instead of 235 |
| Fat LTO with one codegen unit | The build had not ended after 740 s, so it was not measured |
| Direct calls. 289,000 of the executable's 688,000 calls go through the global offset table | Not measured. `-C relro-level=partial` should remove them, but a Cargo profile cannot set it, and flags in `.cargo/config.toml` apply to every build of the bindings too |
| A committed profile for PGO | Not built. Stable Cargo cannot pass a file of the workspace to the compilation of a dependency without a wrapper, and each version number invalidates the profile. `benchmarks/build-with-pgo.sh` remains |
| Flags for SQLite's C code | Not built. All C code outside zstd and the cryptography has 9% of the samples |

## What remains
A profile of this load with call graphs has these parts, in percent: SQL workers 30, of which SQLite's instructions 11; replies to syncs 14, of which zstd 3 and deltas 2.4;
handshakes 4; decoding requests 3.4; `sendmsg` 5.5, half of which wakes the simulator; encoding and decoding workers' messages 5; `memmove` 6.6. Page faults are 2.6 per commit.
`Value::Blob` is still serialized byte by byte. Neither fleet's transactions have a blob.
