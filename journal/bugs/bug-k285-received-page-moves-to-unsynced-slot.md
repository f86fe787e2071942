# K285: a power loss drops a pinned page that was received again

Status: fixed

**Found by** the simulation's `shared-tokens` workload, once it read each pin offline: about 1 in 60 seeds.

**How it showed.** After a power loss, a pinned query failed offline with `NotResident`.

**Cause.** Two seeds showed the symptom, and the test reproduces this mechanism. A reply can repeat a resident page version. The cache wrote it to a new slot and freed the old one, and the index could
reach the disk before the page.

**Fix.** A resident version keeps its slot.

**Cost.** None.

**Test.** `page_that_is_received_again_survives_the_loss_of_unsynced_pages`.
