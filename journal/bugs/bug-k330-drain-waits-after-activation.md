# K330: a node's drain never returns after its activation

Status: fixed

Found from a model tester's lead. If `cluster activate` ran during `cluster drain` or `cluster remove` of that node, the
first command waited forever (O9).

**Cause.** It polled only the node's replicas, and not its state.

**Fix.** It fails once another command has changed that state, as a store's drain does.

**Test.** `recovery/activation_leaves_drain_waiting`.
