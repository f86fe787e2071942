# K105: An unrelated REPLACE made a conflict unresolvable

Status: fixed by key lists: [row-identity.md](../decisions/row-identity.md). The rest of this file describes release 0.3.0

**Found by:** A model tester of the device's replica and outbox.

**How it showed.** After another commit replaced rows 1 and 2000, a child of row 900 was refused after every KeepMine, and an edit
of row 900 was listed as deleted by the other device.

**Cause.** A parent on a missing page was recorded as an exact digest, which each resolution kept. The server reported one range
of reused rowids per commit, and the listing took each row in it for a replaced one.

**Fix.** Parents are compared by value (see K62). A conflict lists a parent that may have been replaced, and KeepMine accepts it. A
commit reports up to eight separate ranges per table. A resolved write is checked only for the reuses after its refusal.

**What failed.** Taking equal unassigned columns as proof of the same row let KeepMine change an unrelated row with default values.

**Second fix.** The two oldest ranges were merged, however distant, and a row that was replaced repeatedly took a range each
time. So 129 REPLACEs that alternate between rows 1 and 2000 listed every row between them. A reuse now replaces the earlier ones
that it covers, and the closest two of the older half are merged (`row_between_frequently_or_densely_reused_ones_is_not_listed`).

**What remains.** A table keeps 128 ranges (at first 16) and merges older ones. A changed row within a merged range is listed as
deleted, so it can only keep theirs or be forced. A replaced and an updated row have the same pages, so an exact answer needs a
record of every reuse in the shard's memory and checkpoints. Treating a merged range as not reused is the attempt that failed
above. `conflicts/k105_scattered_replaces_list_row_as_deleted` passes, and `conflicts/k105_more_replaces_than_the_history_keeps` fails.

**Tests.** The case `conflicts/unrelated_replace_makes_unresolvable_conflict`, and
`replaced_parent_is_listed_and_only_keep_mine_accepts_it`.
