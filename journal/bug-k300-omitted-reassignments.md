# K300: omitted reassignments

Status: open

Found by a model developer. A conflict omits reassigned rowids beyond 256, so `KeepMine` can edit another row.

Its test, and any candidate fix, are in the patches of `unmerged/`.
