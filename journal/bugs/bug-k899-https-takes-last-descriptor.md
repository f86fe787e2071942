# K899: HTTPS connections take a node's last descriptor

Status: fixed

**Found by** a model tester, as a lead. With a limit of 512 files and 600 connections, the node had 512 open. One write failed in the tester's run, and none in the case.

**Cause.** The limit of 65,536 connections did not depend on the limit on open files.

**Fix.** HTTPS leaves half of the descriptors, or 8,192 if that is less. Further connections wait in the kernel's backlog.

**Tests.** `transport/https_connections_take_last_descriptor`.
