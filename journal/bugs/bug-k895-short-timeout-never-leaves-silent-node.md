# K895: a client with a short timeout never leaves a silent node

Status: fixed

**Found by** a model tester who paused a leader for 70 s. With a timeout of 150 ms, 555 of 555 calls over QUIC failed. Release 0.4.0 has it too.

**Cause.** A node was marked only at a hedge, or when another one answered. A call that ended earlier left no mark.

**Fix.** A hedge starts after at most two round trips plus a third of the timeout. A call that still ends without an answer, by its timeout or by a
cancellation during silence, drops its first connection from the pool and demotes that node. A call with more than two attempts marks nothing,
so an offline device keeps its hints.

**Cost.** Timeouts under 1.5 s hedge sooner. A slow request that exceeds a timeout under 1 s costs the next call a handshake.

**Tests.** `transport/short_timeout_never_leaves_silent_leader`, and `call_that_times_out_before_its_hedge_makes_later_ones_avoid_its_node`.
