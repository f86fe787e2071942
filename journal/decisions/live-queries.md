# Live queries

## Problem
A subscription announced every head, and the application reran all its queries. 402 commits to an unrelated table caused 364 syncs and 3,645 queries.
100 subscribers raised the nodes' CPU time from 1.4 s to 11.9 s. The target was 5,000 watchers on a volume with 400 commits/s, for at most twice the leader's CPU time.

## What a watch depends on
A sync costs the leader about as much as a commit. So the target allows about one notified device per commit. The figures in this table are estimates for 5,000 devices with
ten jobs each, and 40 jobs in a page.

| Option | Result |
| --- | --- |
| Tables | Every update of a job notifies all 5,000. Not built |
| Pages | Every update notifies 40. Page 0 also changes whenever any table grows. Not built |
| The leader reruns the query for each device whose pages have changed | 16,000 queries a second. Not built |
| The commits' key lists | They lack indexes and gaps, so an insert into a range needs a second mechanism. Not built |
| **Rows and gaps of b-tree pages** | Chosen. It needs no knowledge of SQL, so joins, FTS5 and R*Trees work. It costs a patch of six cursor functions |

A fingerprint states what a page must still contain. So the leader needs only the current page, and the device can run the same check after a sync or an own write.

The request ends at its first match, and the device sends a new one after its sync. A stream with updates would save that request, but both sides would keep a state that a
new leader lacks.

## Cost on the leader
`benchmarks/watchers.rs`, `checked` writes. Each figure is the leader's CPU time with watchers, divided by that without, for a share of commits that change a watched row.
The first two rows are single runs on a loaded machine, where the leader alone took about 0.5 cores.

| Version | 0% | 10% | 100% | p99 at 100% |
| --- | --- | --- | --- | --- |
| First | 2.02, 2.22 | 2.24 | 2.87, 2.98 | 168, 174 ms |
| An index of the watchers, keep-alive frames every 4 s, no progress timer | 1.34 | | 2.78 | 71 ms |
| No SQL on the server for the sync (three runs, a quiet machine) | 1.27, 1.38, 1.24 | 1.24, 1.48, 1.39 | 1.78, 2.16, 1.97 | 46, 41, 44 ms |

- **Idle watchers** cost 0.6 cores at first. The guess was that a round over 5,000 bitmaps takes 1 ms. But page 0 changed in most rounds, which made every watcher a candidate.
  The changes of the second row were not timed separately. By thread, the runtime's workers, which run the rounds, fell from 0.32 to 0.07 cores, and the QUIC threads from 0.54 to about 0.37.
- **Keep-alive frames** are a trade-off. A device notices a silent leader after up to 6.2 s instead of 3.2 s. Other requests keep the shorter time.
- **The sync** ran the pinned query and the catalog queries for its rows in a SQL worker. The device ran them again anyway. It now asks for the changed pages alone. A new row in a page
  that the device lacks then costs a second round trip.

At 100%, the devices make about 2.3 requests per change, where 2 are needed. Page splits probably cause the rest, since they move the rows of other devices.

## Mistakes on the device
- A watch that compared only rows kept a useless token. After an own write and another device's undo, the rows are equal, but the token has been rebased to the own write.
  The first fix missed the case in which no thread had waited in between, so that the fingerprints also matched.
- Each rerun woke all waiting threads, and each of those scanned all watches. 1,000 Python threads with one watch each needed 77 s for their first results. With a set of
  watches for each stream, and one notification per 50 ms, they need 5 to 8 s. 1,000 watches of one stream in Node.js need 0.5 s.
- Each waiting Python thread woke ten times a second to check for signals and for `close`. That took 1.1 cores for 1,000 idle watches. Now only the main thread does.

## Not done
- `subscribe` still streams every head. It could use `WaitForChange`, as `SyncPolicy::EveryCommit` does.
- Every sync reruns all pins on the device, although a watch's dependencies show that its pages are unchanged.
- The pages of a notification could travel with it, without a lease. That would save the sync's log entry and one round trip.
- A device needs one waiting request for each volume.
