# K2: a rebuild takes over from an owner that cannot reach storage

Status: partly fixed. An owner that neither the storage nor the new cluster can reach is still taken for dead

**Found by** the developers of release 0.2.0, and reproduced by a model tester of the known bugs. The old cluster went
on acknowledging commits.

**Cause.** The challenge went only through object storage, and silence counted as death.

**Fix.** Each start marker lists the cluster's peer addresses. A rebuild without `--force` also fails if a server other
than its own nodes accepts a connection at one of them.

**What remains, and why.** Such an owner cannot be told from a lost one, so only it could stop, by a lease in object
storage. It would then stop in every storage outage, which S1 forbids.

**Cost.** Up to 3 s more for a rebuild. An unrelated server at such an address makes it need `--force`.

**Tests.** `known/k02_fenced_cluster_acknowledges`.

`known/k02_unreachable_owner` shows what remains, and is expected to fail.
