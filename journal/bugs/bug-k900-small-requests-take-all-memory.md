# K900: small requests of one volume take all request memory

Status: fixed

**Found by** a model tester who read the code. It was shown on the memory budget alone, and not on a running node.

**Cause.** Only requests above 256 KiB counted for a volume's half. The backlog does not bound the others, since a request is admitted at its due time.

**Fix.** Small requests count too, beyond a sixteenth of the budget for a volume's writes and one for its other requests. Below that they take no lock.
Admission at the due time stays unconditional, as promised. Such a request can still be refused for memory.

**Tests.** `small_requests_of_one_volume_leave_room_for_other_volumes`.
