# The device's write window

## Problem

After an 8 s pause of a leader that was 65% busy, a volume of `checked` writers did not recover (K22, K23). `benchmarks/collapse.py` printed 0.12 for release 0.3.0.

1. The server records a write that lacks a page. It first runs a *prelude*: up to 64 earlier writes that the device's snapshot lacks.
2. The device's later writes then lack their recordings too.
3. A replica did not move while a write was unrecorded. Once latency exceeded the interval between writes, one always was.
4. So the prelude grew, and SQL runs per commit rose from 2.5 to between 8 and 12.

A conflict also blocked a device's whole backlog, and each blocked write cost a record. The load tool hid that with a window of its own.

The invariant: neither a write's cost on the server nor a device's number of requests may grow with latency.

## Prototypes

One core, 300 writes/s offered, a pause of 6 s, release 0.3.0, one run each:

| Variation | Commits/s, 20 to 28 s later | Unresolved | Verdict |
| --- | --- | --- | --- |
| None | 231 | 4,113 | |
| No conflicts; 18% of writes read a missing page | 37; 40 | 5,703; 5,618 | The collapse needs no conflict |
| A prelude of at most 1, otherwise fetch the pages | 344, still draining | 364 | Kept as the fallback |
| A write waits while an earlier one is unrecorded | 295 | 8 | It blocks `submit_script`, and fell to 220 with 900 writers |
| One write in flight per device, in the load tool | 296 | 9 | Every application would have to do that |

## Design

**The replica moves** (`recording_base.rs`). Recording a write on the new snapshot would be simpler, but it would hide each change between the two snapshots (P8).
So the move stores the old view: its snapshot, and the scripts of its live writes. That view keeps its lease until its writes are recorded.
One such view is enough, since one request normally records all its writes. Reads on the new snapshot do not run those writes, because the result could differ from the recording (P9).
A replica with pins therefore does not move while a write that it has shown is unrecorded.

**A batch shares its prelude.** A request with a prelude of more than 3 writes waits for those in flight. A write runs in at most 4 preludes.
After that, the device fetches the pages and records the later writes itself.

**A window of dependent writes** (`window.rs`). A conflict closes it, and each success widens it by one. Independent writes are not limited, since a conflict wastes none of them.
A failed upload also limits the device to one request at a time.

**Unsent writes are blocked on the device.** The window alone saves no record, since an unsent write would still need its cancellation. A write needs none if it was never sent,
has a random id, and requires one whose conflict the servers have recorded. Every copy of the replica gets that conflict. Its retry keeps the id, so the servers still apply it once.
A derived id would be wrong: without a record for the old one, two copies could reach different ids and both commit.
The first conflict still sends cancellations, which costs each write one record.

## Measurements

The first version fixed only the trial without conflicts. Release builds, on a quiet machine:

| Version | With conflicts | Without conflicts |
| --- | --- | --- |
| Before, with the load tool's window (one run) | 0.66 | 0.24 |
| First version (three runs) | 0.62, 0.50, 0.66 | 1.00, 1.00, 1.00 |

Before it applied a refusal, that version recorded every held write on the device, so that a blocked one could be retried. The wrong guess was that a fetch is cheaper than a prelude.
These variants ran once each at 220 writes/s on a loaded machine, and give the goodput 10 to 25 s after the pause:

| Variant | Records held writes before a refusal | Goodput / offered | Unresolved |
| --- | --- | --- | --- |
| First version | Yes | 0.63 | 2,873 |
| The device records every backlog | Yes | 0.35 | 4,243 |
| No window of dependent writes | Yes | 0.63 | 3,401 |
| The window starts at 17, 9 or 4 writes | No | 0.67, 0.85, 1.03 | 3,759, 2,206, 1,550 |
| The window starts at 1 | No | 1.33 | 61 |
| **Also no sync for the prelude of a held batch** | No | 1.37 | 24 |

Those runs are noisy; the last section has quiet runs of the last variant. Its effect on `queued.toml`, `morning.toml` and `national.toml` is not measured.

So only a write that was queued offline is recorded before a refusal. An online one that is blocked unsent and unrecorded cannot be retried, and must be submitted again.
That was already so behind four requests in flight.

## Tests

`crates/cli/tests/client/write_window.rs`, and the case `k23_backlog_is_refused_after_each_conflict`.

## The final window after a pause

At commit 52c49ac7, three runs of `benchmarks/collapse.py`, side by side on separate cores of an otherwise idle machine, printed 0.98, 0.98 and 0.99.
With conflicts they left 6, 6 and 1 writes unresolved, and without conflicts none. In the trials without conflicts, the node was only 47% to 51% busy before
the pause, although the script calibrates for 65%. The history check did not run.
