# K2: a rebuild takes over from an owner that cannot reach storage

Status: closed, and K614 has restored the probe. A rebuild requires the operator's declaration, and a false declaration is outside the fault model

**Found by** the developers of release 0.2.0, and reproduced by a model tester of the known bugs. The old cluster went
on acknowledging commits.

**Cause.** The challenge went only through object storage, and silence counted as death.

**The fix of release 0.3.0.** Each start marker lists the cluster's peer addresses. Without `--force`, a rebuild needs evidence for each: it
refuses connections, or belongs to a new node. A timeout, a missing route, an unknown name and an owner without recorded
addresses are refused. A starting node also looks for the next owner record, so a stopped owner that returns is fenced
without a listing.

**What failed.** The first fix refused only if a connection succeeded, and so still took silence for death.

**Why the rest has no fix.** Let the owner run on another network that reuses the addresses, without access to the
storage. The new cluster observes the same objects and connections as in the documented rebuild on the same machines, so
it takes over. The owner observes a storage outage. It would stop only under a lease in object storage, and then every
outage that outlasts the lease would stop all commits, which S1 forbids.

## Release 0.4.0: a declaration

| Option | Verdict |
| --- | --- |
| Keep the address probe | A refused connection proves nothing on another network. Lost machines needed `--force`, which also skipped the challenge |
| A lease in object storage | Every long storage outage stops all commits |
| **Require `--old-cluster-is-stopped`, and keep the challenge** | Chosen. The probe and the addresses in the start markers are deleted |

**What is outside the fault model.** The model has crashes, partitions and one bad disk. None of them starts a takeover: only
`cluster rebuild` does, and only with `--old-cluster-is-stopped` or `--force`. So two owners exist only after a declaration that
is false, or after `--force`, which accepts the loss. By the argument above, no server can refute the declaration for an owner that
cannot reach the storage.

**Cost.** Scripts need the flag. An owner that the new nodes reach, but that cannot reach the storage, is no longer noticed.

**Test.** `recovery/k02_fenced_cluster_acknowledges`, which also asserts the limit. Two cases that varied the probe's result were deleted with it.
