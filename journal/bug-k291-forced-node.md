# K291: forced node

Status: open

Found by a model developer. After `cluster force`, the sole node acknowledges commits on one disk.

Its test, and any candidate fix, are in the patches of `unmerged/`.
