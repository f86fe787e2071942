# K497: source rows with long index entries have one identity

Status: fixed

**Found by** an independent test of the patched SQLite.

**Symptom.** After a `script` INSERT ... SELECT over an index of long texts, an edit committed on the copy of another source row.

**Cause.** The identity of a source row was a hash of its index entry's bytes in the leaf. The end of the key and the rowid were in an overflow page.

**Fix.** A row with such an entry has no source keys, so its values identify it. That also covers a WITHOUT ROWID source.

**Rejected.** Hashing the overflow pages would read pages inside the preupdate hook that the statement does not need.

**Cost.** A concurrent change of such a source row now refuses the later edits of its copy, as it does for a sorted source.

**Tests.** `rowids/long_source_keys_have_one_identity`, and `row_of_a_select_is_identified_by_its_source_or_its_values`.
