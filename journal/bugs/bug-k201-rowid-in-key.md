# K201: a key with a reused rowid names another row

Status: fixed

Found by a model tester of the core. An offline UPDATE of `step(job_id, number)` changed the step of the job that had
taken that rowid.

**Cause.** A primary key counted as an identity although it contained a rowid, and only direct references to a rowid
were followed.

**Fix.** The schema follows each column through its foreign keys to the rowids that it holds. Those in a new value, or
in the key of a changed row, are compared as parents (K62).

**Cost.** Such a write also reads those rows.

**Tests.** `rowids/key_with_reused_rowid_names_another_row`, `rowid_in_a_key_is_followed_to_its_row`.
