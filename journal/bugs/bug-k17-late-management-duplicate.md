# K17: a late duplicate of a management request takes effect

Status: fixed

**Found by** the developers of release 0.2.0, and reproduced by a model tester of the known bugs. A refused drain took
effect later, and a `device restore` undid a revocation after 1,030 listings.

**Cause.** Refusals were not recorded, and the nodes' own commits used up the window of 1,024 change ids.

**Fix.** The topology records refusals with their reasons. The nodes' own updates are idempotent and have no id, so only
operators' changes count, as P2.5 states.

**Cost.** A refusal needs a commit.

**Tests.** `transport/k17_late_duplicate_of_management_request`.
