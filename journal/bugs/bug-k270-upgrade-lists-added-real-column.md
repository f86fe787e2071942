# K270: an added REAL column counts as changed in a write of 0.2.0

Status: fixed

Found by a model tester of the operator's tools. An uncontested update was listed with base 0 and theirs 0.0, and
`theirs` dropped it.

**Cause.** That release recorded the default as an integer (K205), in the values and in the digest.

**Fix.** Loading such a recording applies the column's affinity. That alone still listed the table, because the digests
differed; a digest of that release now counts only where the samples are incomplete.

**Tests.** `upgrade/upgrade_lists_added_real_column_as_changed`.
