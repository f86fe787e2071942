# The national load at full size, for 0.5.0

## The questions
`national.toml` at scale 1 does not fit one machine, and its misses do not show at a tenth of it. Six 8-core servers and ten load generators are the smallest cluster that runs it.

1. Which functions take a server's CPU time at full size, where each server leads 3,300 databases?
2. What do the changes to memory, admission, balancing and fetches gain there, and which targets do they meet?
3. What do a zone's loss, its partition and empty caches cost at half the load per core?

## Method
The commands are those of [performance.md](../../docs/reference/performance.md#the-national-fleet), with 48 shards and a build with frame pointers. The servers are Zen 4 VMs with 32 GiB, without added delay.
Rates and cores are means over seconds 30 to 175, from the scripts in [full-size-0.4](full-size-0.4/full-size.md). CPU time per commit covers the whole load.
Run B continued on A's databases. All others had fresh ones. From D on, the servers were the six of 19 VMs that lost least in the test of wake-ups below, and `integrity_check` ran on all 20,000 databases.
Each column is one run, and the hosts' load varied, so the steps' gains are approximate. The decisions have each change's own counts from one machine.

| | A: `3842cda2` | B: memory, balancing | C: also offload, admission, fewer runs | D: `3a86ed7f` | E1: `1da07ab0` | E2 | E3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Commits/s | 3,717 | 4,322 | 4,996 | 5,010 | 4,930 | 4,964 | 5,002 |
| Customers' warm wakes complete | 80.3% | 89.6% | 99.99% | 99.999% | 98.3% | 97.6% | 99.0% |
| The largest database's | 0.4% | 85.8% | 94.4% | 100% | 99.1% | 96.0% | 99.9% |
| Unresolved writes | 58,015 | 590 | 0 | 0 | 0 | 0 | 0 |
| Server CPU per commit, ms | 6.63 | 5.43 | 4.01 | 3.54 | 3.83 | 3.69 | 3.73 |
| Forwards for an outdated leader | 50% (all causes) | 10.1% | 6.3% | 5.7% | 5.9% | 4.1% | 6.5% |
| Balancer's moves during the load | 47 | 55 | 46 | 10 | 37 | 12 | 27 |
| Cores withheld by the hosts | 8.5 | 10.2 | 5.4 | 3.1 | 5.6 | 3.1 | 2.1 |
| The generators' p99 lag, ms | 43 | 14 | 31 | 26 | 32 | 76 | 22 |

No run violated an invariant. Only in C, the servers' kernels had `guest_halt_poll_ns` at Linux's default of 200 µs. These VMs start with 0. From D on, only the generators had that setting.
D adds the damping of moves and the workers' stable homes. E adds the repeat of lost datagrams, K785 to K787, and fixes outside the load's path.

## Where the time goes

| Typical; 90%; slowest 1%, in seconds | The limit | D | E3 |
| --- | --- | --- | --- |
| A customer's warm wake, to its first acknowledgement | 0.70; 1.05 at p99 | 0.98; 1.35; 2.21 | 1.00; 1.46; 9.62 |
| Its sync and first read (typical; slowest 1%) | 0.35 | 0.54; 1.17 | 0.54; 8.97 |
| Its write (typical; slowest 1%) | 0.35 | 0.40; 0.94 | 0.41; 2.75 |
| A warm wake of the largest database | 0.70 | 1.70; 2.19; 3.35 | 1.66; 2.06; 3.37 |

The limits are those of the earlier table: two round trips with their bytes, and 1.8 ms of CPU time.

| The 48 cores | A | D | E3 |
| --- | --- | --- | --- |
| Computing: SQL workers; request threads; storage | 8.0; 9.6; 2.0 | 4.5; 5.7; 1.8 | 4.8; 6.0; 1.8 |
| Sending and replicating: QUIC; Raft, log and peers | 2.8; 1.6 | 3.5; 1.8 | 3.6; 1.9 |
| Outside the server, mostly the VMs' network tunnel | 4.0 | 4.9 | 4.9 |
| Waiting for the disk | 0.6 | 0.2 | 0.2 |
| Withheld by the hosts | 8.5 | 3.1 | 2.1 |
| Idle | 10.2 | 21.5 | 21.9 |

## Why the last ones were last, and what stands in the way
1. **A host withholds most of one server, in bursts.** In E1, the failed wakes began while one server lost up to 5.8 of its 8 cores, and its queueing delay was 0.4 to 1.3 s.
   In E3, two servers lost over 4 cores in the last 30 s. The other servers had idle cores, but the leaders leave too slowly, and forwarded requests still pass the slow server.
2. **E2 is not explained.** Most of its failures began in the first 50 s, when no server had a queue. The generators' lag reached 2.4 s, so a starved generator is the suspect. They were not sampled.
   All three E runs are worse than D. The hosts can explain that, but no run of D's build between them excludes a regression.
3. **A warm wake of the largest database downloads 124 KB,** which is 1 s on the link, and typically fetches once before its write. Its p99 was 1.9 to 2.4 s even at half the load.
4. **The profile is flat.** In B, SQLite's instructions have 11%, QUIC 11%, building page replies 9%, and the storage threads 8%. A commit still takes four SQL runs.
5. **Each move leaves hints outdated,** also a move during the setup, and each device wakes only once.

## The idle cores
The earlier suspect was the wake-up latency of a virtual CPU. On 16 idle VMs, eight spinning threads lost 0.00 to 0.18 cores to the host in 20 s.
Eight threads that ran for 200 µs and slept for 50 µs lost 0.01 to 2.55 cores, with a median of 1.05. A round trip over a pipe took 51 to 241 µs.
So the withheld time depends on how often threads sleep, and the earlier choice of VMs by a compression test measured the wrong thing.
Halt polling did not remove it: one server of C lost 5 cores. The choice by the new test did not last for an hour either.

## Failures
[performance.md](../../docs/reference/performance.md#failures) has the three runs at half the load. After the restart of all servers, the customers' median stayed at 1.21 s for the whole run, against 0.86 s without a restart. The cause was not examined.

## The history check
`saturation.toml` ran for 40 s on four cores with `--history`, eight process faults and a killed leader, on `1da07ab0`. Neither mode had a violation in 120,254 operations.
In `checked` mode the generator itself was saturated, and 109,890 writes were not finished by the end of the drain.

## `morning.toml`
Scale 1, alternating, without a warm-up. The candidate is `3a86ed7f` with the repeat of lost datagrams, and with the [fetch of a partial view](../decisions/syncs-after-writes.md) that was removed afterwards.

| | `3842cda2` | Candidate |
| --- | --- | --- |
| CPU per commit, ms | 1.75; 1.72; 2.01 | 1.82; 1.56; 1.71 |
| p99, s | 1.41; 1.38; 1.45 | 1.38; 1.37; 1.37 |
| Waited for the host, s | 3; 3; 517 | 3; 399; 47 |

The ranges of the CPU time overlap. The target of 1.3 s is missed: the largest database's warm wakes would need about 100 ms less.
