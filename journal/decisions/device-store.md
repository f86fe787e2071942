# The device store, and a client without threads

## Problem
One client must run on files, in a browser (OPFS), in a loadable extension that has no SQLite of
its own, and 40,000 times in a simulator. Its outbox must survive a kill or power loss at any byte.

## Storage
| Option | Why not |
| --- | --- |
| Index and outbox in SQLite, as the survey recommended | Needs an OPFS VFS in the browser and a second SQLite in the extension. About 200 KB and 3 descriptors per idle store. |
| redb | The survey measured twice the disk for 4 KB values. |
| **Two journals and a slot file over five file operations** | Chosen. A new platform implements `read_at`, `write_at`, `get_length`, `truncate` and `sync`. |

The first two were rejected from the survey's figures, not built.

- **Two journals, not one.** The outbox cannot be refetched and the cache can. With one journal,
  damage among cache records would cut off later writes. Apart, the cache is discarded on any
  damage and the outbox reports it. The cost is a third fsync per move.
- **Torn or damaged?** Each record carries the file length that was durable when it was written.
  A bad record that a later one calls durable is corruption. The last queued write had no later
  record, so bit rot in it looked like a torn tail: an empty record now follows each fsync.
- **No write ordering in the cache.** The index has each slot's checksum, so a reused or torn slot
  is a miss, and evictions need no record.
- **Pages are stored uncompressed.** Slots have one size, and a resident read is one `pread` and one
  checksum. Decompression on every read would not fit the target of 1.2 times a plain file.
- **Outcomes are applied even if they cannot be stored.** On a full disk the caller still gets its
  acknowledgement; after a restart the write is resent and found.

A property test cuts the log of file operations anywhere, and keeps, drops or tears each unsynced one.

## Validity of a page
An entry is valid from its version to a verified LSN. The first version stored that LSN in each
entry, so a summary visited every resident page. With 68,000 resident pages, index scans were about
13% of the benchmark thread's samples. The profile also showed a bug: a sync that was cut off after
its summary made *every* resident page look like progress of that attempt, and the next request
declared them all. Entries that follow the replica now share one LSN, so a summary costs time only
for its changed pages.

Searching the index's ordered map was then the largest cost of a resident read after the system
call. With a hash lookup for a page's newest version, a query of 40 scattered rows went from 1.64 to
1.75 times plain SQLite to 1.34 to 1.54 (one run each, not alternated). Skipping the checksum after
a slot's first read would gain a little more, and was rejected: it would hide later damage.

## No threads
An acknowledgement must not wait for the pages behind it, and a sleeping device must hold no thread.
So exchanges belong to the replica, and any thread that waits polls all of them. The costs:

- Pages that follow the last acknowledgement are applied only by the next call, by going offline or
  by closing.
- Every frame wakes every waiter. At first each of them also planned the upload again, which is
  quadratic in the writes in flight; a flag now skips that until something changes.

## Mistakes that tests and review found
| Mistake | Fix |
| --- | --- |
| A write waited for ever on the server for a predecessor that was refused on the device and never sent. | Removing or retrying a failed write blocks its dependents, even in flight. |
| A strict write built on a refused one was sent alone, with a base that never existed. | A chained write requires its predecessor. |
| "Never sent" was trusted. After a restore from backup it proves nothing. | The outcome is looked up before a failed recording refuses a write. |
| An id from the application carried no LSN, so a resend after its record expired applied twice. | Every write carries its LSN, and a flag widens the search. |
| A sync that began before a pin moved the replica without the pin's pages. It showed as a flaky example. | Such a sync is repeated. |
| A restarted process acted on records that its predecessor had not synced. | fsync on opening. |
