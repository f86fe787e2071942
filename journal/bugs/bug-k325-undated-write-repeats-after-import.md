# K325: a write from before the first sync is applied twice after a restore

Status: fixed. "Limits" has what no input can show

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

**Limits.** In each, the new cluster gets the same file, replica and clocks as in a history in which the write was never sent.

- The file has no marker, and the import has no `--restore`. That is so if a release up to 0.3.0 committed the write, or if the file was
  rebuilt from a dump or changed 65,536 times.
- The replica is a disk image from before the first upload, *and* its clock was ahead past the restore.

**Tests.** `outbox/undated_write_repeats_after_import`, `import_export/k325_import_into_another_cluster`,
`an_import_to_a_name_that_was_purged_before_a_rebuild_is_a_restore`.
