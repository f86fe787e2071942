# K662: after the site data is cleared, an open tab confirms queued writes and loses them

Status: fixed

**Found by.** An independent test of storage errors in Chromium, at release 0.4.0.

**How it shows.** The origin has persistent storage. The user clears the site data, or a response has `Clear-Site-Data`, while a tab has
the replica open. The tab then queues three writes offline. Each resolves as `queued`, and reads show it. After a reload the
outbox is empty, and none commits. The writes were made after the deletion, and no call reported an error.

**Promise.** BR1, BR8 and C1: `queue` resolves when the write is durable, and the write survives a killed tab.

**Cause.** Chromium deletes the OPFS directory, but the worker's `FileSystemSyncAccessHandle`s stay usable. `write` and `flush`
in `bindings/browser/js/host.js` succeed on the deleted files. Nothing checks that the directory still has them.

**Fix.** Before the owner reports a write as queued, it looks one of the replica's files up by name. If that fails, the call gets `Io`, and every tab closes
its handle. Restarting the worker on new files was tried, and the next call then got no answer within 30 s. No other worker can have created that file, since the owner holds the lock. The earlier outbox is not copied, because the user has asked for its deletion.

**Cost.** One OPFS lookup for each queued write.

**Case.** `browser/queued_write_is_lost_after_cleared_site_data`.
