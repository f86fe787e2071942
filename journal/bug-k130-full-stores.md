# K130: full stores can never free space

Status: open

Found by a model tester of the storage layer: after a purge, nothing is deleted. A sweep needs a checkpoint, whose flush
does not fit. No fix was attempted. One option is to delete a purged volume's own objects while checkpoints fail, which
would be a second rule for deletion; another is a reserve on the stores. Case:
`storage/full_stores_cannot_collect_garbage`.
