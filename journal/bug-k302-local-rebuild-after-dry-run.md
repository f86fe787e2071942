# K302: local rebuild after dry run

Status: open

Found by a model developer. A local rebuild is refused after a dry run and `cluster down`.

Its test, and any candidate fix, are in the patches of `unmerged/`.
