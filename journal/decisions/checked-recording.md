# Recording many `checked` writes in their own exchange

## Problem
In `checked` mode, `queued.toml` completed 98.3% of its wakes, and `hot.toml` acknowledged 72.8% of its writes with a p99 of
82 s (`results-hot-volume.md`). The suspicion was the outbox: blocked chains, and round trips after a conflict.

By reading, a write that lacks pages was recorded in its own exchange only if it was the first of the batch and had at most 8
writes before it (`wake-exchange.md`). Otherwise:

- two waiting writes cost a `Record` round trip, which uploaded the whole outbox and downloaded every recording;
- with more than 8 earlier writes, each new one first fetched its pages, which is one round trip per write, in series.

A conflict puts a device in exactly that state, since the application runs the whole blocked chain again. At 300 ms and 1.33
writes/s it then barely gains on its arrivals, and the next conflict finds a longer chain.

## Change
An exchange records any of its writes, after up to 64 earlier ones. Recordings are downloaded only for refused writes.
`Record` remains for an outbox that does not fit one exchange.

The first version left dependencies to the comparison of values. A test showed that this is weaker: of two queued increments
of one row, the first conflicted with a rival's increment, and the second then found exactly the row that it expected and
committed. The node now derives the requirements from the recordings, as the device does.

## Results
`checked`, 40 s, one run each, optimized development builds on a heavily loaded 32-core machine:

| Workload | Figure | Before | After |
| --- | --- | --- | --- |
| `hot.toml`, scale 0.3 | bad-link `commit_latency` p50 / p90 / p99, ms | 548 / 3,212 / 8,417 | 450 / 2,090 / 4,582 |
| `queued.toml`, scale 0.02 | `wake_to_first_ack` p50 / p90 / p99, ms | 796 / 1,274 / 1,356 | 801 / 848 / 903 |
| | bytes down per wake | 11,234 | 8,832 |

The outbox was one of two causes. The other was that `complete_job` binds the rowid of its insert, which counted as seen
and so conflicted with every concurrent insert (`script-runner.md`). With that fixed too (`04b0643`), on the same `hot.toml`:

| Build | Bad-link p50 / p99, ms | Conflict rate | Attempts per commit | Worst device | KB up per device |
| --- | --- | --- | --- | --- | --- |
| Before | 548 / 8,417 | 13.0% | 1.63 | 0.78 | 275 |
| Recording in the exchange | 450 / 4,582 | 12.2% | 1.55 | 0.79 | 257 |
| And bound rowids follow the server's | 373 / 1,567 | 3.6% | 1.09 | 0.94 | 111 |

The last build also has other changes to the executor and the log, so that row is not the gain of one change alone. The
remaining conflicts are real: stock rows that all technicians share, and swapped jobs. The small `queued.toml` had almost no
conflicts (0.4%), so it shows the saved round trip but says nothing about completion at full scale.

At scale 1, with 300 device processes and three 8-core servers on separate machines (`1aeec3c`, one run), `hot.toml` in `checked`
acknowledged 99.61% of its writes (394.8/s). The bad link had a p50 of 378 ms and a p99 of 1,874 ms, the worst device 0.955, and
the conflict rate was 5.0%. The earlier run with 72.8% and 82 s had everything on one machine, so the layout differs too.
