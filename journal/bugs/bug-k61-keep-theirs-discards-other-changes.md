# K61: KeepTheirs discarded a later write's other changes

Status: fixed

**Found by:** A model tester of the device's replica and outbox, and a model tester who looked for siblings of known bugs.

**How it showed.** A later write that shared one cell with a discarded write was discarded whole. After a kill or a full disk
during a resolution, the last write stayed blocked, was listed as `Failed`, and the next KeepTheirs discarded it.

**Cause.** A discard had its own path, which chose between whole writes. Each replacement was a journal record of its own.

**Fix.** A discard is a rebase in which the discarded cells keep theirs, so a later write loses only its edits of those.
`ReplicaState::commit_atomically` stores all replacements as one record, and a retry with its blocked writes too.

**A regression of the first version,** which an independent check found: a later edit through a view or of a virtual table made
the discard fail. Such a statement is now left out (`conflicts/keep_theirs_is_refused_after_second_edit`). That fix first
dropped the statement's changes of other tables too, as a second check found (`conflicts/keep_theirs_drops_view_edit_of_another_table`).

**Cost.** Each resolution and retry encodes the outbox's entries once in memory, to undo a failure.

**Tests.** The cases `conflicts/keep_theirs_discards_unrelated_changes` and `conflicts/interrupted_resolution_loses_other_changes`,
and `discard_keeps_the_other_changes_of_a_later_edit_of_its_inserted_row`.
