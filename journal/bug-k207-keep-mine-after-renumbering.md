# K207: KeepMine changed another row after rowids had shifted

Status: fixed

**Found by:** A model tester of the clients and connectors.

**How it showed.** In a table without a primary key, another device's VACUUM or rebuild renumbered the rows. KeepMine then updated
or deleted the row that had taken the rowid.

**Cause.** A resolution names rows by their recorded key, and took a rowid for unchanged unless the server listed its reuse.

**Fix.** A recording has the schema cookie, which VACUUM and each schema change increase. If it differs, and the server's history
of rowids has a gap, each such row must still have the values that the device saw, or the choice must leave it out.

**Cost.** Otherwise the resolution fails with `InvalidArgument`, also if the other device only edited another column of that row.

**Test.** The case `clients/keep_mine_changes_other_row_after_rowids_shift`.
