# Admission by volume, and priority for first attempts

## Problem

The invariant is that neither a write's cost on the server nor a device's number of requests grows with latency. The server broke it in three ways:

- It recorded a `checked` write before it looked for a duplicate or waited for the predecessor. With 900 writers on one core, release 0.3.0 made 510
  recordings and 1,776 prelude runs per second, for 18 commits.
- It limited only new connections, and the writers of a busy volume are connected.
- It dropped a request after 3 s in its queue. The device sent it again, and its successors stayed undecided.

[write-window.md](write-window.md) has the device's side.

## Checks before a recording

A request now waits for its predecessor and looks up its ids first. A duplicate of a running request waits for that one's decision.
A duplicate of a refused write is still recorded, because the device needs the recording to explain the conflict.

The simulation's workload `backlog` pauses the nodes for 8 to 25 s, while four devices submit 480 writes.

| Code | SQL runs per commit |
| --- | --- |
| Before, seeds 0 to 3 | 71, 68, 15, 21 |
| With these checks | 39, 52, 9, 15 |
| Also with an early version of the device's window | 40, 40, and a mean of 3.5 for the last two |
| Large node caches, with these checks | 12.5, 11.5, 8.9, 7.2 |
| Large node caches, also with the final window; mean of 12 seeds | 3.2 |

The first three rows drew node caches of 1 KB to 2 MB, where each page miss repeats a script. That hid the effect of latency, so the workload now has
large caches. Its bound is 6.

## Deferral

| Option | Verdict |
| --- | --- |
| Queue every request in the node | No refusals. But each waiting request sends two progress frames and a keep-alive per second, and holds its memory. Not built. |
| Refuse with a random delay | A device's attempts grow with the backlog, and an unlucky one starves. Not built. |
| Permits for running requests | They must be released around every wait, which failed before ([overload.md](overload.md)). Not built. |
| Refuse once, with a due time in a virtual queue | Chosen. A write costs at most one refusal, and devices are served in order. |

A volume admits one second of its measured rate, and at least 256 requests. A client adds at most an eighth to `retry_after`, where it added up to all of it.

The first version spaced due times by exactly the volume's rate. In the model, an early overestimate then never drained: 4 s of requests stayed
in the node. Due times now use 85% of the rate, and new requests fill the rest.

## The first result for one volume

`benchmarks/overload.py`, release builds with an early version of the device's window, on a quiet machine. One node and its store share one core.
Each figure is one run of 20 s. The simulator had three cores.

| Writers | Offered writes/s | Commits/s | SQL runs per commit | Exchanges/s | Fetches/s | Refused writes/s |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000 | 510 | 510 | 2.4 | 587 | 12 | 80 |
| 3,000 | 690 | 447 | 3.7 | 808 | 157 | 137 |
| 900 | 510 | 290 | 5.2 | 467 | 150 | 104 |
| 900 | 690 | 254 | 6.3 | 257 | 149 | 146 |
| 900 | 870 | 267 | 6.1 | 176 | 135 | 181 |
| 900 | 1,800 | 105; 273 beside neighbours | 15; 8.9 | 59; 144 | 110; 255 | 156; 228 |

With 3,000 writers at 1,800 writes/s, the runs did not end within 170 s. Some device committed nothing in every run above 510 writes/s.
Other volumes' p99 on the bad link rose from 354 ms to 3,760 ms. On a busy machine, the code before both changes fell from 224 to 96 commits/s at three times that rate.

| Variant, 900 writers at 1,800 writes/s | Commits/s |
| --- | --- |
| A limit of 1 s, and at least 256 requests | 105 |
| 0.25 s and 64 | 98 |
| 3 s and 1,000 | 203 |
| 0.25 s and 64, with 2 starts per round and 2 requests in the shared queue | 206 |

The simulator lagged by up to 340 ms in these runs, so their order means little.

**The wrong guess** was that requests have about equal costs. A device with a backlog sends it as one batch, so the node sees few and long requests, and
defers almost none. Two causes remain:

- The work per commit still grows with a device's backlog. Fetches and refused writes rise with it. Most refusals are writes that a conflict has blocked.
- Rounds limit how many requests start, not how many run. Long ones collect in the runtime's queue, where they delay every volume and trigger the limit on wakes.

A gate before each SQL run would remove the second: a few requests per volume hold it, the oldest first, and none holds it while it waits.

## First attempts before retries

The model of a burst failed its recovery check at a base load of 70% ([T1](../bugs/bug-t1-recovery-at-high-base-load.md)). A client now marks a repeated
handshake in its connection id. Retries get the capacity that first attempts leave, with a target delay of 20 ms instead of 150 ms. A client whose delay has
reached 9 s no longer marks its attempts, so it does not starve.

| Variant | Failing scenarios, of 36 |
| --- | --- |
| Neither change, without the drop after 3 s | 15 |
| Retries need half of the credit and a delay under 50 ms | 3; no better in 24 combinations of constants |
| Retries have their own credit | 3; no better in 24 combinations |
| Only: a write passes the reads of 50 ms instead of 200 ms | 7 |
| Own credit, and 50 ms | 0 |

The remaining failures had no refusal at all. Writes that pass reads gather the wakes into groups, which return together after each round trip.
The delay then reached 250 ms once a second, below full load.

On real processes, one node on one core completed 148 of 150 wakes/s, 151 of 225, and 144 of 300. Runs at three times that capacity did not end within 170 s,
which includes warming their devices. After the burst at 300 wakes/s, the base load was 70 wakes/s. The p99 of each second was 3.4 s in the first,
and 1.2 to 2.0 s afterwards. Without any overload it varies between 1.1 and 1.9 s, so one second has too few wakes for that measure.

## Permits for polls, and costs in writes

With the final window, one core held 389 commits/s at 1,186 offered by 900 writers. But the neighbours' p99 on the bad link rose from 356 to 2,758 ms,
and some of their writes never finished. The node refused up to 610 blocked writes per second, since backlogs arrived as large batches.

- **A permit lasts from a request's wake-up to the end of its next poll** (`scheduler.rs`). So no code releases one around a wait, which had ruled permits out.
- **A request costs its number of writes.** After a deferral, the retry has no more writes, and fewer if the delay exceeded 2.5 s. Both ends use one formula,
  so the protocol is unchanged. A window in the error was rejected, since errors are stored. One in a frame would have made a refused hedge cancel the admitted attempt.

900 writers offer 1,200 writes/s to one core, beside 20 quiet volumes. Each row is one run on a busy machine, and includes the costs in writes.

| Variant | Commits/s | Neighbours' p99, ms: bad link; loopback |
| --- | --- | --- |
| Permits also for the tasks of an endpoint's batch | 375 | 517; 188 |
| Those tasks need none, and leave the batch if their volume has a queue | 421 | 684; 339 |
| **Also a yield before each poll, while the volume has a queue** | 395 | 386; 56 |

In the first row a batched task held its permit until the next tick, and the core was idle for a fifth of the time. In the second, the permit passed from task
to task in one worker's local queue, and Tokio rarely took a task from its global one. What remains is about two ticks of 24 ms, since the busy volume's connections lengthen the tick.

## The serial path under many reads

The `largest` groups of `national.toml` at scale 1 committed 170 of 600 writes/s, and left 70,416 unresolved. The host withheld a quarter of that run's CPU time.
A shorter version has the same rates: 1.6 million rows, 1,600 devices and 30 s. Each row is one run, in this order, with all nodes on five cores of a shared machine.

| Variant | Commits/s | Mean time of an exchange, ms | Commit latency p50; p99, s |
| --- | --- | --- | --- |
| Permits go to reads and writes in turn | 523 | 818 | 1.48; unfinished |
| No permits | 575 | 129 | 0.66; 7.6 |
| **Permits go to the oldest request** | 577 | 56 | 0.58; 7.9 |
| Reads and writes in turn, and **a thread and a reserved worker for a sequencer's backlog** | 577 | 12 | 0.39; 3.6 |

Both changes are kept. They were not measured together, and the run at scale 1 was not repeated. The thread and the worker were not measured separately.

- **Turns for reads were a wrong guess.** A read of a device with a backlog carries its prelude, so serving reads first lengthens those. SQL runs per write rose from 7 to 12 in starved runs.
- **The thread first seemed to gain nothing** (181 commits/s with and without it). The node's threads then waited for a core seven times as long as they ran.
  Check `/proc/PID/schedstat` before trusting a run on a shared machine.

## Results

These precede the two changes of the previous section. Unless a row says otherwise, one node and its store share one core of a busy machine.

| Target | Measured | Verdict |
| --- | --- | --- |
| `collapse.py` prints 0.95 | 1.01, 1.00 and 0.96, at 49% to 68% of the CPU. With conflicts they left 110 to 1,348 writes unresolved. Two runs with the history check had no violation, but printed 0.82 and 0.94, at 84% and 80% of the CPU. The host's speed varied by a factor of two | Met up to 68% of the CPU, and missed from 80% |
| 900 writers keep 90% | 423 commits/s at 1,575 offered, against 525 at 540. A run with the history check had no violation | Missed: 81%, in one run |
| 3,000 writers keep 90% | 400 commits/s at 1,620 offered, against 531 at 540 | Missed: 75%, in one run |
| No device starves | The longest wait for a commit was 18 to 22 s with 900 writers in runs of 32 s, and 29 s with 3,000 in 38 s | Shown only for such short runs |
| Other volumes' p99 rises by 25% | Bad link: 10% and 12%. LTE: 33% and 41%. Loopback: from 10 to 58 and 61 ms | Met on the bad link only |
| Wakes keep 90%, and recover in 10 s | 218 wakes/s at 515 offered, which was the highest rate seen. The p99 was within 25% of its median after 8 s, except for one second at 14 s | One run, at only 2.4 times that rate |
| `queued.toml` keeps its p99 | 878 ms at scale 0.05, against 805 ms before this work, under another load of the machine | 9% higher, in one run each |

The remaining loss is SQL: 4.3 runs per commit in overload, against 2.7 at capacity. By estimate, preludes add 0.8, the recordings of blocked writes 0.4, and further conflicts the rest.

[prelude-cache.md](prelude-cache.md) continues from here.

## Left open

- **Leave a deferred volume's connections out of the tick's count.** That would cost it CPU time.
- **The window is not stored.** A restart costs one large request, whose deferral or conflict closes the window again.
- **`submit_script` can wait for a fetch**, once the replica has more than 64 writes or 128 KiB of them to replay. `queue_script` never uses the network.
