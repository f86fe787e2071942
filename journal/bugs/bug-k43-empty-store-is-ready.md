# K43: an empty store is ready at once

Status: fixed

Found by a model tester who followed other testers' leads. A rolling disk replacement that waited for `/health/ready`
and for 0 unconfirmed objects lost every volume.

**Cause.** Readiness meant only that no write had failed. The other stores kept publishing the count of a repair round
from before the replacement.

**Fix.** A store that starts compares its index with the listing of every other store, and is ready once it has its
share of their intact copies (`server/refill.rs`). This also covers an older disk and the puts of a downtime. A round's
count is withdrawn when the membership, or a store's reachability or repair epoch, changes.

**Cost.** One listing of each other store per start. A store that starts while another is silent stays unready for
`dead_timeout` (45 s), although it serves. In the case, each replacement took 10 to 12 s instead of 0.2 s.

**Tests.** `storage/replaced_store_disk_is_ready_while_empty`.

**Independent check.** A model tester showed that the Prometheus gauge still had the outdated 0
(`storage/unconfirmed_object_gauge_ignores_replaced_disk`). It is now 1 or more while the count is unknown or the store
is not ready. A node's readiness does not include its store's, since a new machine's node serves long before the store
has its share.
