# Deltas in layers

## Problem

Every snapshot is retained for 15 minutes, and a hot volume rewrites the same few pages 400 to 5,000
times a second. At 5 KB of compressed pages a commit, 400 commits/s is 1.8 GB of history in each of
three copies, and compaction rewrites it several times.

## Options

- **Whole pages.** Nothing to decode, and the sizes above.
- **Forward deltas** (old base, newer versions against it). Not built. The head is the version that
  nearly every read asks for, and it would be the dearest to read. Expiry removes the oldest version,
  which would be the base.
- **Every version against one base.** Not built. The differences accumulate with distance.
- **Reverse chains** (chosen). The newest version is a whole page, and each older one is a delta
  against its successor. The newest goes to a device without being decoded, and expiry cuts off the
  end of a chain. A chain is one blob, so a version costs one range read and one checksum.

## Measurements

`layers_benchmark deltas`: 24,000 real SQLite transactions (update one of 2,400 open jobs, append an
event, update its index), with pages taken from the write-ahead log: 3.2 pages and 5,041 B a commit
when compressed singly. Bytes are per commit and include the index and the records. Times are the
range of three runs on a 32-core EPYC VM with a load average of about 40.

| Longest chain | Flushed, 400 commits a flush | After a merge | Flushed, 2,000 a flush | Flush CPU a commit | Read of an old version |
| --- | --- | --- | --- | --- | --- |
| 1 (no deltas) | 5,137 B | 5,138 B | 5,137 B | 13-24 µs | 3-6 µs |
| 8 | 1,131 B | 1,126 B | 942 B | 44-72 µs | 35-42 µs |
| **32** | 865 B | 586 B | 496 B | 44-73 µs | 32-59 µs |
| 128 | 839 B | 373 B | 445 B | 42-67 µs | 66-86 µs |

Deltas alone cut hot history 6 to 10 times, for about 35 µs of CPU a commit (18% of a core at 5,000
commits/s). 128 saves up to a third more, but nearly doubles the read of an old version, which every
wire delta against a sleeping device's page needs. So 32. Below that, a read is dominated by
compressing the result again, which is why reconstructed versions are cached.

The 230 B a commit of the wire is not reached: records and index entries take about 100 B (the first
row less 5,041 B), and each chain starts with a whole page.

A merge copies a chain of 8 or more without decoding it if it loses no version. With 2,000 commits a
flush nearly all chains qualify, and a merge costs 3-5 µs a commit. With 400 they are re-encoded, at
12-18 µs, and shrink by a third.

A page that a device sent may not decompress. It starts a chain of its own instead of failing the
flush, which would stop every volume of the shard.
