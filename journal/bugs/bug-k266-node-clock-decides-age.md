# K266: a node's clock decides whether a write may be a repetition

Status: partly fixed. Nodes whose clocks are over 7 days ahead still report such a write as `unknown`.

Found by a model tester of the core. A `script` write from before a replica's first sync was applied twice, from a
restored backup, after its outcome had expired and the nodes' clocks had stepped back. With the clocks 8 days ahead, a
new one ended as `unknown`.

**Cause.** Such a write has no creation LSN, and its age was the leader's wall clock minus the device's time of
queueing.

**Fix.** The exchange carries the device's current time. The write is new only if both clocks say so. This adds a field
to the protocol.

The `unknown` outcome stays, and the write can be forced. The node receives the same message from a device whose clock
was set back together with its backup, and then running the write would apply it twice.

**Failed attempt.** If only the node's clock made the write old, the node took the time of the commit at the record floor,
plus the retention. A new write then committed after a jump of 8 days. But the node cannot tell such a jump from the
correction of a clock that was behind, and after that a restored write was applied twice
([K346](bug-k346-floor-time-overrides-node-clock.md)). The change was reverted.

A higher limit would accept a clock that is 8 days ahead, but it would apply a write twice if the device's clock was ahead
at its queueing and has been corrected since, which P2 permits. Not tried: storing for each volume the latest time of
queueing among its expired outcomes. That needs no clock, but changes the log's format, and cancellations have no such time.

**Tests.** `outbox/node_clock_decides_age_of_undated_write`, and `outbox/k266_node_clocks_ahead` for what remains. Their
wall clocks move only when the case moves them, so a slow sync cannot age a write.
