# Each attempt at a write makes progress

## Problem
Six bugs had one shape: an attempt did expensive work, something discarded it, and the next attempt began again
(K626, K627, K629, K630, K845), or it waited without a bound while it reported progress (K628).

## A cancelled call (K630, K845)
| Option | Verdict |
| --- | --- |
| No exchange with writes ends at its cancellation | Not built. Cancellations are how an overloaded volume, or one under a migration, sheds its queue. |
| A lock for each write, for which duplicates wait | Not built. It costs a map entry and a channel for every commit. |
| Send outcomes between the recordings of a batch | Not built. It helps a timeout, but the next wake must replay the committed writes as its prelude, which takes as long. |
| The device records after a timeout | Not built. It cannot tell a slow server from a lost link, and would download the pages for both. |
| **Detach an exchange that has asked for a worker or read staged values** | Chosen. The decision is made at the cancellation, so a commit pays two uncontended locks. |

Only one exchange for each first write is detached. Its duplicates run while their calls last, as before. It ends after its last
decision, when its token is revoked, or after 120 s without a further step. A migration and a call without a replica are never
detached: nobody repeats them, and their callers must be able to end them.

A wrong guess: that this sufficed. A refusal is sent with its recording, which the prelude cache does not keep, so each repetition of
a batch with one conflict recorded all of it again. The node now keeps the recordings of a cancelled exchange's refusals, in 8 MiB.

## The timeout of a long recording (K845)
Once a recording has taken 1 s, each finished script causes a `StorageProgress` frame, which devices of 0.4.0 know too. An attempt
can report that and then fail, for example in a storage outage. A call therefore stops honouring the frame after eight such attempts.

## A stalled worker (K628)
| Option | Verdict |
| --- | --- |
| A timeout on the reply | Not built. A run of low priority on a busy core takes any multiple of its CPU time. |
| A heartbeat from a second thread | Not built. It continues while the script's thread is blocked on its temporary disk. |
| **Read the process's CPU time and thread states** | Chosen. It costs nothing for a reply within 1 s, and works only with `/proc`. |

## Remains
- A recording that the new leader repeats has no cache, so one further wake is needed after a change of leader.
- A refused write with staged values has no recording to keep. Its repetition records again.
