# Results: transport, object storage, overload

| Measurement | Result | Conditions and command |
| --- | --- | --- |
| Network time of a wake with 3 exchanges, bad link | p50 1,535 ms, p99 1,592; limit 1,506; stock parameters 1,869 and 3,549 | Servers answer at once; [lossy-links](../decisions/lossy-links.md) |
| The same over HTTPS | p50 2,050 ms, p99 4,675 | [transport-protocols](../decisions/transport-protocols.md) |
| QUIC on loopback | 290-320 MB/s down, 260-340 MB/s up | The same |
| Store: puts of 8 MiB, three copies, fsync | 297-336 MB/s; 245 MB/s with one store paused | [object-store](../decisions/object-store.md), before its memory limits; after them, 184 MB/s on a busy machine |
| Node killed at the peak (target: warm p99 at most 4 s) | Warm p99 2.43 s, and 3.40 s on the largest volume; all wakes complete | `morning.toml --scale 0.1 --kill-primary-at-s 30`, `script` mode, all on one 8-core VM, one run |
| Overload (target: 80% of the maximum at 3 times capacity) | Missed: 70-75% at 2.2 to 2.4 times; recovers | [overload](../decisions/overload.md) |
| Share of the servers' CPU near capacity | QUIC 3.3%, our transport code 1.5%, cryptography 3.7%; tokio 8.3%; kernel 36%, about 8 points of it page allocation | `perf` during `overload.toml --scale 0.33`, `script` mode, by symbol name |

Sending a token only once per connection took the warm p50 from 1.41-1.42 s to 1.39-1.41 s (`overload.toml`, group `after`;
other changes landed between those builds).
