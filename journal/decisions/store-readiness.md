# When an empty store is ready

## Problem
The rolling disk replacement waits for `/health/ready` before the next disk. In 0.3.0, a store omitted every silent store from its
comparison after `dead_timeout`. With a partition between the stores, each empty one was ready in turn, and every volume was lost
(`storage/isolated_empty_store_is_ready`).

## Options
An acknowledged object may have only two copies. Let the replaced store X have held one, and Y the other.

| Rule | Loses an object if |
| --- | --- |
| Omit every dead store (0.3.0) | X cannot reach Y |
| Omit one dead store, and require one comparison | X reaches only Z, which missed the put. The omitted store is Y |
| Omit none, and wait for X's share | The put went to X because the placements were unreachable. The object is then outside X's share, and Y may still be unable to send it |
| **Omit none, and also wait until each listed object is in a second failure domain** | Chosen |

Tests in `crates/store/tests/store/readiness.rs` reproduce the second and third rows.

## Details
- The strict rule applies from a start without objects until the store is first ready. The file `refilling` keeps it across a restart.
- A store with an intact disk has destroyed no copy. It omits the same dead stores as a listing, so a rolling restart works beside a dead store or zone.
  An older copy of a disk cannot be told from an intact one, and gets this weaker rule.
- A put could count X's old disk, and reach Y only after X had listed Y. So an empty store lists 1 s after its start at the earliest, and a put that took
  longer than that asks both holders again. Asking after every put would need no clock, but costs each put a round trip.
- A store whose configuration lists no other, and that no other reaches, cannot be told from a cluster of one store. It is ready.

## Cost
An empty store beside a dead one is unready until that one is started or removed. It serves meanwhile. Its comparison also checks each listed
object on its placements, which is about three repair rounds of the whole set (calculated).
