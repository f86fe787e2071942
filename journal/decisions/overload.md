# Overload

The first part describes the permits of 0.1.0. [One controller](#one-controller) replaced them.

## Problem
The target: at three times capacity, completed wakes per second stay above 80% of their maximum, memory stays bounded, and
the cluster recovers. The first admission control (256 permits, wakes under way first, volumes in turn) collapsed: at 400
wakes/s, commits fell from 810/s to 90/s within 20 s, and 17% of the wakes completed.

## Method
```sh
LAZYPAGE_BINARY=$PWD/target/release/lazypage taskset -c 3-7 target/release/lazypage-sim run \
    benchmarks/workloads/overload.toml --scale 1.2 --lazypage-binary $PWD/benchmarks/pinned-lazypage.sh \
    --skip-integrity-check --report overload.json
```
`script` mode, bad link, 8-core VMs. Each node shares one core with a store. Scale 1 is 400 wakes/s for 30 s. The VMs are
noisy: capacity was between 130 and 220 wakes/s, and one run served about 400 for a reason that was not found. Most
variants ran once, so small differences below mean nothing.

## Causes, and what was tried
| Step | Offered wakes/s | Completed in the burst | Lowest commits/s |
| --- | --- | --- | --- |
| Permits only | 400 | 2,045 | 89 |
| 16 permits instead of 256 | 400 | 2,935 | 103 |
| Adaptive permits, and connections limited at any sign of saturation | 440 | 5,118 | 316 |
| The same, but only with a long queue (64 or 128 per core; four runs) | 400 | 4,236-6,043 | 245-433 |
| **The same (128), starting at half the accepted rate** (four runs) | 480 | 5,256-7,857 | 428-698 |
| Permits only, with the two fixes below; on the VM that gave 7,857 | 480 | 1,990 | 66 |

- Fewer permits hardly helped. A refused request has already cost a handshake, a token check and a forward, and is repeated
  every second. Refusing the handshake costs a small part of that, and the client then backs off for 1, 3 and 9 s.
- Two faults were fixed first: a retry after a refusal counted as a wake under way, and a refused hedge cancelled the
  attempt that another node had admitted. They do not prevent the collapse.
- The receive loop now drains up to 128 datagrams before it yields, so that a backlog forms where admission can order it.
  This and the adaptive permits went in with the connection limit, and were not measured by themselves.
- **Limiting too early harms the main number.** With the scheduling delay as the trigger, 9% of wakes failed at 132 wakes/s,
  where the CPU is nearly full but keeps up. With 48 waiters per core as the trigger, p99 at 180 wakes/s was 4.1 s; with
  128, 2.1 s (on different VMs). A queue also batches work, so the limit now starts late.

## Result
The collapse is gone, but **the 80% target is missed**. On the two VMs where the maximum was measured (about 200 and at
least 220 wakes/s), 480 offered wakes/s completed at 140 and 165 per second: 70-75%, at only 2.2 to 2.4 times capacity. At
1,200 wakes/s (before the last step), 2-13% complete, against none without the limit. Nodes stayed under 1 GB at 480 and
1.7 GB at 1,200. In every run, all wakes 12 s after the burst completed, with p99 at most 1.9 s.

Most of the loss is in the first 10 to 20 s: the limit starts after the queue has formed, and those wakes finish too late.
HTTPS connections are not limited.

## Permits count only running requests
The runs above held a permit for the whole request. On three 4-core VMs at 1,650 commits/s and 75% CPU, each burst of
compaction then cut the permits to 55 to 70, fewer than the requests that only waited for replication, and wakes were
refused. A request now gives up its permit while it waits for the log, a predecessor or the executor. It resumes without
queueing again, since refusing it then would waste its work. At 1,870 commits/s no request was refused afterwards, though
other changes came with this one.

### The collapse that this caused
Connection shedding was triggered by requests that waited for a permit, and now hardly any did. So 10% above capacity,
`peak.toml` fell to 626 commits/s (`results-scale-out.md`). I had not repeated the overload run after the change. Two things
were changed together:
- Shedding counts every unfinished request, forwarded ones too, and starts at 64 per core while the CPU is saturated.
- Connections from other nodes have a runtime of their own. Raft replies had waited behind device requests, so the busiest
  node lost its leaderships and forwarded everything.

`peak.toml` at its full rate then completed 2,246 commits/s, 94% of its capacity, and half of its wakes (`results-scale-out.md` has 2,330,
probably the same run without its first 10 s). A later run at three times capacity failed; it is in that file too. The floor of the permits rose from 12 to 32 per core before this, because VMs delay timers at 70%
CPU, which had cut a hot volume from 4,000 to 2,700 commits/s.

### Order of refusal
A full queue used to refuse its oldest request, which is nearest to its timeout. With 3,000 writers on one volume that
also failed each device's later writes (0.32 undecided writes per commit), so it now refuses the newest. This was not
measured by itself.

## One controller

### The trace, before any change
`checked` mode, the bad link. Three VMs, each with its node and store confined to one core, and four 8-core load generators. 600 small
databases; 80 wakes/s throughout, and a burst of 30 s. "Goodput" is the completed wakes per second from 3 s into the burst to its end.

| Devices | Offered wakes/s | Goodput | In the burst's last 10 s | Unresolved writes |
| --- | --- | --- | --- | --- |
| warm | 450 | 448 | 450 | 0 |
| warm | 900 | 406 | 300 | 0 |
| cold | 450 | 407 | 380 | 0 |
| cold | 1,200 | 324 | 260 | 1,048 |

- The permits decided nothing. They swung between 32 and 256, while the sampled number of running requests was 0 to 4. The backlog of 100 to 250 requests was in the
  runtime's own queue, where nothing ordered it.
- Goodput fell during a burst although the CPU stayed full: the node served wakes that were too late to finish.
- A refused device dropped its routing hint and tried another node, which forwarded it to the same leader. A third of all requests were forwarded.

### Design
- **The unit is the wake, and the control is a rate.** A wake's load arrives over the second after its handshake. A gate that opens whenever the
  queue is short admits ten times the capacity during that second.
- **The rate is the mean admitted rate, times 1 + (150 ms - delay) / 1 s.** While a queue stands, that mean is the capacity, so nothing needs
  a cost per wake or a core count. With spare capacity the rate doubles each second, and the limit ends.
- **No permits.** Eight requests start per pass of the runtime over its tasks. That keeps the backlog in one queue, and no code has to give up a permit
  around its waits. A request in an endpoint's batch skips the gate while nothing waits.
- **The delay is the queue's length times the time per request**, not the age of its oldest request, which grows by only a second per second.
  The scheduling delays of the request and Raft runtimes, and the time since the socket was last empty, count too.
- **Not round robin between volumes.** The whole backlog would then collect in the busiest volume, and the signal would stay low while it starved. A volume may hold half
  of the shared queue, and its excess does not count as delay.

The bounds on memory remain where they were: request bytes, decoded requests, handshakes, a sequencer's queue, Raft proposals and unflushed writes. None is a load signal.
Placement and compaction still use CPU utilization, since they must act before any queue forms.

### What went wrong on the way
| Step, cold devices | Goodput at 450 or 600 | At 1,200 or 1,500 | At 4,000 |
| --- | --- | --- | --- |
| The permits | 407 | 324 | not run |
| The controller | 374 | 389 | 165 |
| With first flights and routing hints | 428 | 283 | not read |
| With the three fixes below, and other CPU work | 568 | 537 | not finished |

The model in `admission/model_tests.rs` had predicted over 84% everywhere. It left out three things.
- **A refusal was not cheap.** A refused wake made 4.5 attempts of about 100 µs, because QUIC derived keys for each datagram and each copy. At ten times capacity that
  took 60% of the core. A padded first flight has ten datagrams, which made it worse. A refusal is now decided on the packet header, and names the delay before the next attempt.
- **The time since the socket was empty is not a delay.** It reached 10 s, although a full socket drops datagrams. It is now capped at 600 ms.
- **The estimate of capacity forgot the backlog.** While a backlog of several seconds drained, nothing was admitted, so the mean fell to the floor and took 18 s to return.
  Its time constant now grows for as long as the delay is above the target. In the model, at ten times capacity and a round trip of 600 ms, that alone raised goodput from 55% to 90%.

### Result
The same arrangement, cold devices, the release candidate. These VMs were not those of the table above, and their speed changed between runs: the same load gave 447 and then 337 wakes/s.
The maximum is therefore known only roughly. No run had a violation.

| Offered wakes/s | Goodput | Unresolved writes after 45 s | The p99 is normal again after |
| --- | --- | --- | --- |
| 850 | 447 | 0 | 8 s |
| 1,700 | 322 | 49 | 8 s |
| 5,700 | 138 | 3,419 | 10 s |
| 570, ten minutes later | 314 | 0 | 8 s |
| 850, after that | 337 | 0 | 10 s |

**The targets of 85% at three times capacity and 70% at ten times are not met.** Against the best run, 1,700 wakes/s kept 72%, at 3.8 times that rate. On the other VMs, 1,500 wakes/s had kept 95% of the goodput at 600,
with 519 writes unresolved after 15 s. At 5,700 the generators ran out of threads and lagged by 4 s, so that row is not a valid measurement. Nodes stayed under 1.3 GB, caches included.

The core is full throughout, and few requests are forwarded. At 1,700 wakes/s a node refuses about 1,100 attempts and receives 9,000 datagrams per second, since a cold device's first flight is padded.
That load was not profiled.

`peak_burst.toml`, `checked`, scale 1, three 4-core VMs, one run shortly before the release candidate: it passed with no unresolved write, completed about 1,300 wakes/s of the 4,200 offered, and its p99 was normal 5 s after the burst.
Each machine then used only 3 of its 4 cores while its socket was never empty, at 12,000 datagrams/s. So on four cores the limit appears to be the one thread of the QUIC endpoint.

### Left open
- More than one endpoint per four cores, or a higher priority for its thread.
- When a burst ends, all devices with unfinished work return together, and that crowd is refused like new wakes. A handshake does not show whether a device has queued writes.
- No test overloads real processes. The controller has unit tests and a model, and the transport tests its refusals.
