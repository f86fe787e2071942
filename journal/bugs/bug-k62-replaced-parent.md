# K62: a queued child commits under another parent

Status: fixed

Found by a model tester of `checked` and `script` writes, and a model tester of histories. After a restore, VACUUM, DROP
TABLE or extension commit, an offline note was filed under the job that had taken its parent's rowid.

**Cause.** Parents were compared only if a reuse was listed, and those commits make the history unknown.

**Fix.** `parents.rs` compares a parent whenever its rowid may have been reused. It compares values by column name, so a
rebuilt or renamed table causes no conflict. A parent that the device could not read is recorded as unknown, which the
server completes on the write's snapshot, and which otherwise conflicts with any possible reuse. Digests of 0.2.0 are
still compared.

**Cost.** After such a commit, a queued child conflicts with any edit of its parent. A recording has two more bytes for
each column of a parent, and reads parents also with foreign keys off.

**Tests.** `rowids/child_commits_under_replaced_parent`,
`outbox/queued_child_is_filed_under_another_parent_after_a_restore`, `crates/script/tests/runner/parents.rs`.

**Review.** A model tester of this fix found two false refusals. A parent above 16 KiB stayed unknown when the device
completed the recording; it is now read then, and whenever it is resident (`rowids/child_of_large_parent_is_refused`). A
dropped or renamed column of the parent refused every child; digests of single columns, 4 bytes each, now decide that
(`rowids/migration_of_parent_refuses_children`). A replacement that differs only in a dropped column is then missed.
A child that 0.2.0 queued conflicts with any possible reuse if its parent has overflow pages.

**Later and generated foreign keys.** The same tester found that neither was checked. A parent without a recording now
conflicts with any possible reuse. Adding a foreign key takes a rebuild of the child table, which used to erase the whole
history, and would so have refused every queued child. The history now keeps the tables that a DROP or rename does not
name. The cost: a VACUUM, a rebuild of the parent or an extension commit in the same period refuses those children. A
parent key that is generated from a rowid is now looked up (`schema/rowid_columns.rs`). Tests:
`rowids/k62_later_foreign_key_misses_replaced_parent`, `generated_parent_key_is_followed_to_its_rowid`.
