# K671: a restored cluster's restore point has shards of the old cluster

Status: fixed

**Found by** an independent test of the operator's tools, on release 0.4.0.

**How it shows.** A wrong purge and a wrong update are undone with `backup restore --at`. The restored cluster continues the backup in its source,
as step 6 of the manual permits. One shard's first copy takes longer than half of `--interval`. `backup status` then shows a point of the new cluster, with
a small lag. A restore of that point lacks the recovered volume and has the wrong update, which that cluster never had. The point stays for the retention,
so a later `--at` can select it too.

**Promise.** BK1, BK2 and BK11: a restored volume equals one of its snapshots, and the newest point has every commit that is older than the reported lag.

**Cause.** `Runner::open` loads the shard entries of the newest point also if that belongs to another cluster. `add_point` keeps the entry of
each shard that is slow or has failed, and labels the point with the new cluster's id. With several shards, one point mixes the two histories.

**Fix.** That of K597: the runner keeps no state of another cluster, and its first point is discontinuous. That point waits for all shards.

**Case.** `recovery/continued_backup_mixes_two_clusters`.
