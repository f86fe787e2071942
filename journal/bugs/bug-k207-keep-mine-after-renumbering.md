# K207: KeepMine changed another row after rowids had shifted

Status: fixed

**Found by:** A model tester of the clients and connectors.

**How it showed.** In a table without a primary key, another device's VACUUM or rebuild renumbered the rows. KeepMine then updated
or deleted the row that had taken the rowid.

**Cause.** A resolution names rows by their recorded key, and took a rowid for unchanged unless the server listed its reuse.

**Fix.** A recording has the schema cookie, which VACUUM and each schema change increase. If it differs, each such row must still
have all the values that the device saw, or the choice must leave it out. That is waived only if the server's history of rowids
had no gap at the refusal, and the cookie has not changed since.

**What failed.** The first version took equal unassigned columns as proof, and trusted the refusal's history also after a later
VACUUM. An independent check broke both (`conflicts/keep_mine_changes_row_with_equal_other_values`).

**Cost.** Otherwise the resolution fails with `InvalidArgument`, also if the other device only edited that row.

**Test.** The case `conflicts/keep_mine_changes_other_row_after_rowids_shift`.
