# K345: an offline change of a child's key needs its parent's page

Status: fixed

Found by a model tester of the fix of K306. In the extension, an offline UPDATE of a line's position failed with "disk I/O error".

**Cause.** The change is a delete and an insert, and the new guard read the parent, which SQLite itself does not.

**Fix.** If the parent's page is missing, the guard reads it only once the old row is gone or a foreign key value differs.

**Cost.** One more query in the script for each such parent.

**Test.** `extension/child_key_update_needs_parent_page`.
