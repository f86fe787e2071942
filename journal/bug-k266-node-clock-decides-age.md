# K266: a node's clock decides whether a write may be a repetition

Status: partly fixed. Nodes whose clocks were over 7 days ahead 45 days ago, and are now, still report such a write as `unknown`.

Found by a model tester of the core. A `script` write from before a replica's first sync was applied twice, from a
restored backup, after its outcome had expired and the nodes' clocks had stepped back. With the clocks 8 days ahead, a
new one ended as `unknown`.

**Cause.** Such a write has no creation LSN, and its age was the leader's wall clock minus the device's time of
queueing.

**Fix.** The exchange carries the device's current time. The write is new only if both clocks say so. This adds a field
to the protocol.

If only the node's clock makes the write old, the node takes another time instead: that of the commit at the record floor,
plus the retention. A write whose outcome has expired was queued before that commit, so it is still old, and a recent
jump of the clock has no effect. This costs one read of a commit record.

**What remains.** If the clock was as far ahead at that commit, the outcome is `unknown`, and the write can be forced. The
node receives the same message from a restored device whose clock was 37 days ahead at the queueing, and is 8 days behind
now. Running the write would then apply it twice.

A higher limit would accept a clock that is 8 days ahead, but it would apply a write twice if the device's clock was ahead
at its queueing and has been corrected since, which P2 permits. Not tried: storing for each volume the latest time of
queueing among its expired outcomes. That needs no clock, but changes the log's format, and cancellations have no such time.

**Tests.** `storage/node_clock_decides_age_of_undated_write`, and `known/k266_node_clocks_ahead` for what remains. Their
wall clocks move only when the case moves them, so a slow sync cannot age a write.
