# K505: an interrupted sync makes pinned tables unreadable offline

Status: fixed since release 0.4.0, by a change that was not identified

**Found by** a model tester who played a technician's week.

**How it showed.** A note with an FTS5 trigger committed, and the link failed during a photo's upload. The pinned notes got `NotResident`.

**Cause.** The sync that precedes a long upload moved the replica to a snapshot before its own commit. The replay of the acknowledged note
failed there, so its tables became unknown.

**Evidence.** Which reply comes first is a race, so the trials were split by the replica's LSN.

| Build | Trials on the snapshot before the commit | Of these, unreadable |
| --- | --- | --- |
| 0.4.0 | 3 of 10 | 3 |
| Today | 1 of 10 | 0 |
| Today, with a read before the sync | 10 of 30 | 0 |
| Today, with a second write that has an FTS5 trigger | 6 of 16 | 0 |

The last also passed 16 trials each in `script` mode, with a supplied id, and without the foreign key.

**Not built.** The proposal was to refuse that move. The pins would then stay stale for the whole upload.

**Test.** `reads/interrupted_sync_hides_pinned_table_with_text_index`.
