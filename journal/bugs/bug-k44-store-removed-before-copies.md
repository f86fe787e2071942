# K44: `cluster remove` succeeds before a store's objects are copied

Status: fixed

Found by a model tester of the operator's tools, and by a model tester who followed other testers' leads. Removing
stopped or paused stores in turn lost most volumes.

**Cause.** Silence counted as a finished drain. A running store's drain trusted its own index and that of the
destinations.

**Fix.** `set_store_state` alone decides. The store must be draining, and every store that answers must report 0
unconfirmed objects from a round that began after the drain and covers all objects from before it. Any other silent
store blocks the removal for `dead_timeout`. Each check opens the copy's file, and the draining store has the
destinations verify their content.

**Cost.** Removing a dead store takes as long as rebuilding its copies. A repair round opens every file.

**A block that is damaged in every copy** at first blocked each removal until its volume was purged. During a drain, each holder of such an object now sends its intact
blocks to the placements, which merge them into their own copies. The lost blocks keep a wrong checksum. Ignoring the object instead would have dropped a copy of
its intact blocks with each removal. It needs every store that is not dead to answer, and to be of this release
(`stores_are_replaced_although_one_block_is_damaged_in_every_copy`).

**Tests.** `storage/removing_dead_stores_in_turn_loses_objects`, `storage/paused_store_is_removed_before_its_drain`,
`storage/store_removal_trusts_missing_copies`, and
`store_that_is_stopped_or_wiped_is_removed_only_after_its_objects_are_copied`. Two tests in `rebalancing.rs` changed
with the API: they drain a dead store first, and poll the removal itself.

**Independent check.** A model tester removed three stopped stores, whose common objects nobody counted
(`storage/removal_of_three_stopped_stores_loses_objects`). No removal now proceeds while three stores are silent.
