# K4: two clusters both own one storage

Status: fixed

**Found by** the developers of release 0.2.0, and reproduced by a model tester of the known bugs. Both acknowledged
commits, and one swept the objects of the other.

**Cause.** Ownership rested on one conditional put. A store could serve the losing copy, and without conditional puts a
late put replaced the record.

**Fix.** The apparent owner stores a claim under a unique name, then lists, and goes on only if no other cluster has a
claim with that number. Of two such clusters at least one sees the other. A claim takes precedence over the record.

**Cost.** One put and two listings per node at the bootstrap.

**Tests.** `recovery/k04_two_owners_on_stores`, `recovery/k04_two_owners_without_conditional_put`.
