# Retrying a `checked` write that keeps losing

## Problem
On the full mix of `hot.toml`, 15% of the writes change a shared part row, and 9% insert a job and
bind its id, which another device's insert changes. A device that is one round trip behind loses
these again and again.

## Options
1. **Run it again on the device, and queue for a reservation after the second loss.** A holder on
   the bad link stops the volume for a round trip. That makes every other device's snapshot older,
   so they lose more, and ask for more reservations.
2. **Run it on the server's head.** With `retry`, the application sees nothing of a run on the
   device, and has asked for runs on newer snapshots until one commits. That is the same as one run
   on the head. `based_on` is still checked. It is sent as a script whose statements may change no
   row.

`hot.toml`, scale 0.1 (30 writers offering 40 commits/s), `checked`, 40 s, one run each on a busy
32-core machine:

| Retry | Commits/s | Unresolved | Bad link: commit p50, p99 | Attempts | Worst device's completion |
| --- | --- | --- | --- | --- | --- |
| 1. reservation | 28.2 | 260 | 7.3 s, infinite | 1.99 | 0.34 |
| 2. on the head | 38.1 | 0 | 1.0 s, 5.1 s | 1.37 | 0.79 |

Option 2 is kept; option 1 is in the history, before "Retry a checked write on the server's head".
A `strict` retry keeps its reservation, because its SQL may be too large or too slow for the executor.

## Ids
A refusal is recorded under its id, so a retry needs another. It is derived from the old one. Two
copies of a replica that both retry then apply the write once, and `find_outcome` follows the chain.
