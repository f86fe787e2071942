# K301: moved store is not followed

Status: open

Found by a model developer. Running servers do not follow a store to a new address.

Its test, and any candidate fix, are in the patches of `unmerged/`.
