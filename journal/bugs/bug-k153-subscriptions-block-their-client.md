# K153: subscriptions block their client

Status: fixed

Found by a model tester of the node's front end. About 60 subscriptions blocked all other calls of their client, and
further ones reported nothing.

**Cause.** Each holds one of a connection's 64 streams for ever.

**Fix.** A connection leaves the pool when its 32nd subscription starts, and lives on for its calls. Later calls make a
new one. The cost is one handshake per 32 subscriptions. Other calls end by themselves, so they still wait for a stream.

**Tests.** `transport/subscriptions_block_client`.
