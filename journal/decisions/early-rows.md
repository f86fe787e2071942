# Rows first, pages after them

## Problem
Cold devices set the p99 of a wake. Their first read downloads 21 KB of pages on a small volume and 34 KB on a large one, and the second
read 4 to 7 KB. On the bad link that is 200 to 350 ms in which the application waits for rows of 1 KB. The node has already computed
those rows, since it runs the query to find its pages.

Unless noted, figures are `wake_to_first_ack` in ms, `checked`, three nodes with fsync on a busy shared machine, one run each.
[results-wake-0.2](../results/results-wake-0.2.md) has the runs at scale 1.

## Design
The reply to a fetch by query may begin with `Rows`: the rows, the read token, and the indexes of the pages that follow. The device
abandons its own run and returns them. The rest of the reply becomes a *trailing call*, which later calls apply.

- At every moment the device has the same pages as without this. Only "the read has returned, so it can be repeated offline" changes.
  Going offline and closing therefore wait for trailing pages. A program that reads and then goes offline behaves as before.
- A second read declares the announced pages as held, and is sent at once. If it waited for them first, the gain would be lost.
- A replica without a snapshot or a pin moves when the rows arrive. It has no older snapshot to lose.
- The server's rows are used only if they must equal the device's: no own write in the view, no function or collation of the application,
  no shortened parameter, no `pragma_*` or `sqlite_*` name, and no use of the time zone. The time, the seed and the settings travel.
- Below a round trip of 50 ms they are not requested, because the pages follow within milliseconds.
- The node sends them only for at least 3 pages, and only if they are at most an eighth of those pages' size.

The load tool's history check runs each such read again on its pages. The seeded simulation compares it with plain SQLite.

## By itself
Medians of cold devices. The first two rows have a whole handshake, and the others a request in the first flight.

| Workload, scale | Pages first | Rows first | Warm, either way |
| --- | --- | --- | --- |
| `morning.toml`, 0.02, small volumes | 1,599 | 1,385 | 1,372 |
| `morning.toml`, 0.02, the largest | 1,722 | 1,377 | 1,422 |
| `morning_screens.toml`, 0.03, small volumes | 1,404 | 1,074 | 716 |
| `tickets.toml`, 0.03 | 1,293 | 1,038 | 996 |

The p99 over all devices fell from 1,633 to 1,452, from 1,485 to 1,314, and from 1,403 to 1,327. The rows add 2 to 3 KB to a cold wake.

## Rejected: a warm replica that moves at the rows
A temporary patch let every replica without pins move at the rows. `sleeper.toml`, scale 0.04, 100 devices per group, p50 / p99.
The first and last groups have no first-flight key.

| | `behind_500000` | `behind_1000` | `cold` |
| --- | --- | --- | --- |
| **The move waits for the working set** | 1,799 / 2,175 | 1,068 / 1,539 | 1,455 / 1,604 |
| The move is at the rows | 1,526 / 1,720 | 1,039 / 1,514 | 1,455 / 1,615 |

It gains a sleeper 270 ms. But a link that fails within those 270 ms leaves a device on a snapshot where its recent queries no longer
work, and P4 forbids a return to the old one. So a sleeper is now 345 ms slower than a cold device, where it was 25 ms slower.
Storing the rows of all recent queries before the move would keep them readable. It was not built: it fails for queries that use the time,
and after the first offline edit.

## Wrong guesses and faults
- **A stale page became valid.** The second read removed an arriving page from its old group in the request, but the device's own copy of
  the groups still had it. The server did not name it as changed, so the old version was revalidated. Seven new tests and all default load runs
  passed, since few of their second reads had stale pages in flight. The rejected variant above had many, and SQLite reported a malformed
  database. The transfer is now built from exactly the request's groups. The first regression test passed without the fix, because the
  server's rows answered its last read.
- The sandbox did not return declared types, which the DB-API's converters need. A test that compares both results field by field found it.
- A write that followed early rows often carried a sync, which downloaded the arriving pages again: 47 KB per cold wake of `tickets.toml`
  instead of 39. An optional sync is now omitted while pages are arriving, which gives 40 KB.
- A lost datagram with the rows was repaired only by the parity at the end of the pages, 170 to 320 ms later. The transport now protects the
  start of a long reply separately.
- In a browser, going offline was not allowed to wait. It is now a coroutine like every other call.

## Padding for the first reply
A node sends an unproven address at most three times what it has received. Without padding, a cold device's pages would start a round trip
late, just ahead of its second read's rows. The uplink is idle in that round trip, and 3 x 32 KB/s is three quarters of the downlink. So the
replica estimates its reply (`reply_size.rs`), and the transport sends that many copies of the first flight.

For some time a warm device on a small volume asked for no padding, because its reply was 1 KB. That was an effect of the small scale. With 40 commits
to catch up on, the reply is 3 to 6 KB, and the p99 of the first read was 865 ms.
