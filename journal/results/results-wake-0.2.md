# The wake of 0.2.0 on separate machines

All runs are in `checked` mode at scale 1, on the bad link, with fsync, TLS and three replicas. They skipped `integrity_check`.
Times are `wake_to_first_ack` in ms, as p50 / p99. Sizes are KB down per wake. Each row is one run.

Runs after the first reuse the databases. Each adds about 60 commits to a typical volume, which spreads a job's events over more pages.
So later runs have more misses and more bytes, and the order of the rows matters.

## The release build
`queued.toml` and `sleeper.toml` ran with their own devices and duration on the databases of `morning.toml`. No run had a violation.

`morning.toml` on three 8-core servers. Every wake completed. The targets are a p99 of 1,300, a warm p50 of 1,100, and 15 and 35 KB.

| Run on the databases | All | Small, warm | Small, cold | Largest, warm | Largest, cold | Warm KB: small, largest |
| --- | --- | --- | --- | --- | --- | --- |
| First | 830 / 1,363 | 821 / 1,223 | 1,133 / 1,351 | 1,243 / 2,028 | 1,256 / 2,366 | 12.0, 34.0 |
| Third | 1,138 / 1,467 | 1,134 / 1,268 | 1,137 / 1,425 | 1,246 / 2,146 | 1,264 / 2,508 | 17.5, 39.2 |
| Fourth | 1,140 / 1,490 | 1,137 / 1,269 | 1,135 / 1,470 | 1,263 / 2,140 | 1,299 / 2,093 | 18.1, 42.3 |

The p99 target is missed in every run, and the others are met only on new databases. Three round trips are 900 ms. The slowest 400 wakes of the first run:

| Group | Wakes | Where the time went |
| --- | --- | --- |
| Continuous writers | 124 | Their first write arrives at a random time, a median of 1.3 s after the first read |
| Largest volume | 110 | 52 had a conflict, and a retry is another round trip. A warm sync there takes 545 ms, and 638 ms in these wakes |
| Small, warm | 149 | The first read took a median of 844 ms instead of 444, probably after a loss that parity did not repair |
| Small, cold | 17 | The second read took a median of 447 ms instead of 382 |

| Workload, servers | Group | p50 / p99 | KB | Target |
| --- | --- | --- | --- | --- |
| `queued.toml`, 8 cores, second run on the databases | All | 451 / 947 | 9.1 | 500 / 900 |
| `queued.toml`, 8 cores, fifth run; 2 of 40,000 wakes incomplete | All | 450 / 947 | 9.1 | |
| `sleeper.toml`, 4 cores, first run | 500,000 behind, no key | 2,025 / 2,478 | 145 | A p99 of 2,000, and no slower than cold |
| | Cold, no key | 1,554 / 1,823 | 149 | |
| | 1,000 behind | 1,078 / 1,512 | 64 | |
| `sleeper.toml`, 4 cores, third run | 500,000 behind, no key | 1,739 / 2,192 | 119 | |
| | Cold, no key | 1,569 / 1,890 | 158 | |
| | 1,000 behind | 1,066 / 1,935 | 63 | |
| `morning_screens.toml`, 4 cores, second run | All | 925 / 7,349 | | |

- In `queued.toml`, 7.6% of the writes conflicted. Of the slowest 401 wakes, 385 had a refusal.
- A sleeper waits for the pages of its recent queries before it moves. [early-rows](../decisions/early-rows.md) has the variant that does not.
- **`morning_screens.toml` completed only 98.2% of its wakes, and 65% of the warm ones on the largest volume.** The p99 of each second was 1.4 to
  2.1 s from second 5 to 35, and then grew without bound. That volume had received 500,000 commits a few minutes earlier. The cause was not found.

## Each variant by itself
`morning.toml`, three 4-core servers, a build with the first limit of [read-prediction](../decisions/read-prediction.md) and no padding on small volumes.
These were the fifth to ninth runs on their databases, where that limit sent almost no predictions. The servers were restarted before the first.

| Variant | All | Small, warm | Small, cold | Largest, warm | Largest, cold | Node CPU per commit, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Default | 1,244 / 1,734 | 1,242 / 1,697 | 1,228 / 1,482 | 1,312 / 2,271 | 1,376 / 2,960 | 1.75 |
| No prediction | 1,228 / 1,670 | 1,228 / 1,640 | 1,196 / 1,471 | 1,306 / 2,381 | 1,378 / 2,834 | 1.56 |
| No first flight | 1,552 / 1,887 | 1,551 / 1,786 | 1,542 / 1,731 | 1,646 / 2,633 | 1,699 / 2,914 | 1.65 |
| Pages first | 1,256 / 1,821 | 1,247 / 1,668 | 1,611 / 1,937 | 1,448 / 2,319 | 2,070 / 2,938 | 1.60 |
| Default again | 1,301 / 1,915 | 1,299 / 1,864 | 1,284 / 1,662 | 1,381 / 2,472 | 1,456 / 2,697 | 1.97 |

The two default runs differ by 13% in CPU time, and the second had 0.35 cores stolen by its hosts. So these runs cannot show whether a
variant stays within 5%. Before any of this work, the same servers used 2.18 ms ([results-0.2](results-0.2.md)).

## Padding of the first flight
10,000 warm devices on the small volumes within 20 s, three 8-core servers, the second to fifth runs on their databases.

| Expected reply per declared page | First read | Whole wake | KB up |
| --- | --- | --- | --- |
| None | 449 / 768 | 1,085 / 1,448 | 10.6 |
| 128 B | 452 / 729 | 1,096 / 1,413 | 12.0 |
| **256 B** | 454 / 575 | 1,111 / 1,269 | 14.3 |
| 400 B | 458 / 580 | 1,126 / 1,294 | 16.4 |

I had expected an estimate near the mean reply to suffice. But a reply that uses up the node's allowance loses its parity, so one lost datagram
then costs a round trip.
