# K325: a write from before the first sync is applied twice after a restore

Status: partly fixed. "Proof" shows that the first and the last limit have no fix while an export is a plain SQLite file. No attempt was made at the second

**Found by** a model tester of the core.

**How it showed.** The write committed, and the volume was replaced by an import of its export. A plain sync of the replica's backup
committed the write again.

**Cause.** A replica that has never synced gets no `VolumeRecreated`, and the new volume had the write's effect without its record.

**Fix.** A restored volume stores the time of its import, and its outcome records count as starting at LSN 1. An undated write from
before that time is dated to LSN 0, so it is `unknown`. An import is a restore if its shard has deleted a volume of that name (it
remembers 65,536 names), or with `import --restore`, which `restore-volumes` passes. A first import accepts earlier writes as before.

**Cost.** Fields in the checkpoint, the log and the protocol. Such a write needs a force even if it was never sent, and so does a later
one that a slow device clock dates before the restore.

**Limits.** A plain import into a cluster that does not know the name cannot be told from a first import. A rebuild forgets the names of
purged volumes. A device clock that was ahead at the queueing, past the restore, and has been corrected since, dates the write too late.

**Proof.** Take two histories. In one, the backed-up write commits before the export. In the other, it is never sent, and another device runs
the same SQL. The exports have equal bytes, which the case checks; the backup and the new cluster are the same too. The write must not
commit after the first import (B2), and must after the second, which is the ordinary provisioning of a volume from a template. No rule on those
inputs does both. Likewise, a clock that was ahead leaves the same replica as a correct one at a later time. Only outcome records in
the export, or the operator's `--restore`, can tell the histories apart.

**Test.** `history/undated_write_repeats_after_import`. `known/k325_import_into_another_cluster` shows the first limit.
