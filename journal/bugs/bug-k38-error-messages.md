# K38: error messages exhaust a node's memory

Status: fixed

Found by a model tester of the node's front end. One exchange of 200 small scripts kept a message of 14 MB for each.

**Cause.** A message can quote any value, and the results that a request keeps were not charged.

**Fix.** Every error leaves the runner through one function, which cuts its message to 8 KiB. Column names and
sequential rowids count against `max_output_bytes`. Outcomes and recordings are charged to their request, without the
exemption of large requests; the remaining writes then get `Overloaded`.

**Cost.** Long messages are cut, also on devices.

**Tests.** `sandbox/error_messages_exceed_memory`, `messages_and_column_names_are_bounded`.
