# K137: clients that stop reading keep a volume's memory

Status: fixed

Found by a model tester of the node's front end. Other devices got `Overloaded` on an idle node.

**Cause.** Sending had no timeout.

**Fix.** A connection that delivers no pending frame for 70 s is closed.

**Cost.** Frames of pages are 64 KiB instead of 256 KiB, so that a slow link shows progress.

**Tests.** `transport/stalled_readers_keep_budget`, `connection_is_closed_only_while_no_frame_is_delivered`.
