# K299: forced strict write

Status: open

Found by a model developer. Forcing a `strict` write that names its own rowid keeps its checks.

Its test, and any candidate fix, are in the patches of `unmerged/`.
