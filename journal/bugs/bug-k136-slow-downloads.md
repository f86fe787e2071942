# K136: slow downloads hold memory outside the budget

Status: fixed

Found by a model tester of the node's front end. 230 devices grew a node by 1.9 GB.

**Cause.** A reply was released once its frames were queued.

**Fix.** A frame of pages stays charged until the transport drops it, also on a relaying node.

**Cost.** Many slow downloads now get `Overloaded`.

**Tests.** `transport/slow_downloads_exceed_memory`.
