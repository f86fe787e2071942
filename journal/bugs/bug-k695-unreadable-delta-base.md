# K695: a sync fails with `Internal` if the bases of its deltas are unreadable

Status: fixed

The test of failing file operations found it. While reads of the file `pages` failed, a sync with a pinned query failed with "the server's replies lack 8 pages".

**Cause.** A delta whose base cannot be read is dropped, and the cache forgets that base. `fetch_pages` took one round without a new page for a defect of the
server, although the next round would have received whole pages.

**Fix.** It tolerates three such rounds, since a page can have several resident versions. The fetch after a single miss already repeats itself.

**Cost.** None without a failure.

**Test.** `file_faults::replay_and_sync_show_each_write_once`.
