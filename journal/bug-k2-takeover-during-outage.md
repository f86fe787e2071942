# K2: a rebuild takes over from an owner that cannot reach storage

Status: partly fixed, with a proof that the rest has no fix: the owner cannot reach storage, and its addresses lead to other machines

**Found by** the developers of release 0.2.0, and reproduced by a model tester of the known bugs. The old cluster went
on acknowledging commits.

**Cause.** The challenge went only through object storage, and silence counted as death.

**Fix.** Each start marker lists the cluster's peer addresses. Without `--force`, a rebuild needs evidence for each: it
refuses connections, or belongs to a new node. A timeout, a missing route, an unknown name and an owner without recorded
addresses are refused. A starting node also looks for the next owner record, so a stopped owner that returns is fenced
without a listing.

**What failed.** The first fix refused only if a connection succeeded, and so still took silence for death.

**Why the rest has no fix.** Let the owner run on another network that reuses the addresses, without access to the
storage. The new cluster observes the same objects and connections as in the documented rebuild on the same machines, so
it takes over. The owner observes a storage outage. It would stop only under a lease in object storage, and then every
outage that outlasts the lease would stop all commits, which S1 forbids.

**Cost.** A rebuild needs `--force` if an old machine is gone, or if the last owner was a release before 0.3.0.

**Tests.** `known/k02_fenced_cluster_acknowledges`, `known/k02_unreachable_owner`. `known/k02_owner_at_same_addresses`
shows the rest, and is expected to fail.
