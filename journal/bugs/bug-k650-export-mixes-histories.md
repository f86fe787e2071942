# K650: an export mixes two histories after the nodes restart from older disks

Status: fixed

**Found by** an independent test of the core, from a lead of the recorded histories.

**How it shows.** An export of LSN 2 is running when the nodes restart from disk images that end at LSN 1. Another commit
becomes LSN 2. The export exits with 0, and its file has 7 rows of the lost commit and 23 of the new one (3 of 3 runs).
With the current disks, it has the 30 rows of its snapshot.

**Promise.** B3: a read at snapshot N is never a mix of versions. P1.4: no other bytes under a known volume id and LSN.

**Cause.** `Admin::read_page_range` (`crates/client/src/admin/pages.rs`) names its snapshot by volume id and LSN. Each reply
begins with a `Snapshot` frame that has the snapshot's hash, and the function ignores it. The servers do not detect older
copies of two or more disks, so the volume keeps its id.

**The same mistake, by reading.** `commit_pages` and `restore_volume` send a base LSN without a hash. Their callers know
only an LSN, as in K583.

**Fix.** `read_page_range` compares each reply's snapshot id with the requested one. Another hash, or `SnapshotNotFound`, gives `VolumeRecreated`.
`commit_pages` and `restore_volume` still take a bare base LSN.

**Case.** `import_export/export_mixes_histories_after_older_disks`.
