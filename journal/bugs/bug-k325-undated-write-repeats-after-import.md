# K325: a write from before the first sync is applied twice after a restore

Status: fixed, except with a wrong clock and a disk image after a purge or in another cluster

**Found by** a model tester of the core.

**How it showed.** The write committed, and the volume was replaced by an import of its export. A plain sync of the replica's backup
committed the write again.

**Cause.** A replica that has never synced gets no `VolumeRecreated`, and the new volume had the write's effect without its record.

**Fix.** A restored volume stores the time of its import, and its outcome records count as starting at LSN 1. An undated write from
before that time is dated to LSN 0, so it is `unknown`. An import is a restore if its shard has deleted a volume of that name (it
remembers 65,536 names), or with `import --restore`, which `restore-volumes` passes. A first import accepts earlier writes as before.

**Cost.** Fields in the checkpoint, the log and the protocol. Such a write needs a force even if it was never sent, and so does a later
one that a slow device clock dates before the restore.

**Second fix.** Three gaps remained.

| Gap | Fix |
| --- | --- |
| A plain import into a cluster that does not know the name | A volume stores the LSN of its first undated commit. An export from then on has a marker in the upper half of the file change counter, which implies `--restore` |
| A clock that was ahead dates the write after the restore | On a restored volume, an undated write without a record is also `unknown` if a request may have carried it before, or if another copy of the replica queued it |
| A rebuild forgot the names of purged volumes | It adopts the deleted names of each checkpoint that it reads |

An earlier "proof" said that the first gap had no fix, because an export with the write and a template without it had equal bytes.
It assumed that an export cannot choose any of its bytes. The change counter is free, and SQLite only increments it.

The first design had one marker for all volumes. Every volume provisioned from a marked template would then have refused its devices' first
writes. An undated write names its volume only by name, so the marker is a 15-bit hash of the name. Marking every export was rejected, because an
export of an unchanged import is documented to be identical.

On a restored volume, a new replica's write from before its first sync now needs a force if its first upload failed.

A write whose time is later than both current clocks is `unknown` there too: the device's clock was set back, so that time proves nothing.

**Third fix.** An audit rejected both proofs below: `unknown` is a right answer in both of their histories, and costs one force.

| Gap | Fix | Cost |
| --- | --- | --- |
| An unmarked file under a new name (limit 1) | A write that was queued before any import is `unknown`, unless `import --new` has declared a new database | A backend that creates a volume from a template after its devices have queued writes must pass that flag. A slow device clock can also date a later write before the import |
| A wrong clock and a disk image (limit 2) | An undated write is searched in the records of the deleted volumes with its name, like a supplied id (K585) | One more lookup for each undated write, until that volume is purged |

The audit's wider proposal treats every import as a restore, and every reopened replica as a copy. It would close the remainder, and was rejected again.
Nearly every volume begins with an import, so the first write of each device that restarts before its first sync would need a force.
Several cases have that sequence as their control. A limit of 7 days after the import would still refuse it in the week in which devices are set up.

Correcting a device's clock that is behind at the sync was rejected too. It may have been right at the write and have been set back since, as after a reboot
without a battery. The corrected time would then follow the import, and the write would be applied twice.

Delaying an undated write until the node's clock has passed its time would make that time exact. But a device whose clock is a day ahead could not sync for a day.

## Limits

The first limit now needs a false `--new`. The second needs a purge or another cluster. An import below cluster version 5 has both as before.

An import makes a new volume, with a new id and no outcome records. P2 holds within each volume without any clock. A write from after
its replica's first sync names its volume's id, and is never sent to another. A write from before it names only a volume name, and the manual
promises that it commits on a volume that is created later. Both limits concern such a write, and an operator who replaces its volume by an import.

**1. The import declares a new database.** The cluster has never had the name, the file has no marker, and `--new` is given.
A file has no marker if a release up to 0.3.0 committed the write, or if it was rebuilt from a dump or changed 65,536 times.

*Proof.* Take history A, in which the file contains the write. In history B, the write's first request was lost, and the file is a template with the same bytes.
Any unmarked file can be such a template. The new cluster gets the same file, flags, replica and clocks in both. B requires a commit, and A forbids it.
So no system is right in both without one more input, and the flag is that input. It is then a false declaration, like those of P1.

**2. A wrong clock and a disk image.** The device's clock dated the write after the import that was still to come, and was then corrected. The replica
is rolled back in place to an image from before its first upload. It syncs after the write's time has passed.

*Proof.* In history A, that write has committed before the export. In history B, the clock is right, and the write is queued after the import, at the same stated time.
Another device's write has marked B's file. The image has no mark of an upload and has the original's identity, so the replicas have equal bytes too.
Only the write's time orders it against the import, and in A that time is false. P2 already assumes a clock for these writes, and this history breaks that assumption.
With a right clock, or any copy that the replica can detect, or an image from after the first upload, the write is `unknown`.

| Rejected fix of the second limit | Reason |
| --- | --- |
| On a restored volume, a write is `unknown` if its replica was reopened | It refuses B, which is every new device that restarts before its first sync, for the life of that volume |
| The export carries the latest time of an undated commit | The header has no field that SQLite keeps and that is large enough. A dump would lose it, and `--restore` could not supply it |
| Date the write by the boot clock | It does not survive a reboot, and a browser has none |

**Tests.** `outbox/undated_write_repeats_after_import`, `import_export/k325_import_into_another_cluster`,
`import_export/k325_declared_restore_and_wrong_clock`, `import_export/k325_undeclared_restore_and_wrong_clock`,
`import_export/k325_wrong_clock_after_purge`, which is expected to fail, and
`an_import_to_a_name_that_was_purged_before_a_rebuild_is_a_restore`.
