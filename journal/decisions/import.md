# Reading a SQLite file for import, and moving it quickly

## Problem

An import must accept whatever a user has: a WAL-mode file with commits still in its `-wal`, a crashed writer's hot
journal, a file that an application has open, a read-only backup directory. It must not change the source. Graft's users
report failures on exactly these (WAL mode, 8 KB pages). It must also stream, because volumes reach 20 GB.

## Options for reading

These were weighed by reading SQLite's source and file format; only the last was built.

| Option | Why not |
| --- | --- |
| Copy the main file | Silently drops the commits in `-wal`, and imports half a transaction under a hot journal |
| Open with SQLite and use the backup API or `VACUUM INTO` | Needs a second copy on disk. Rolls a hot journal back and creates `-wal` and `-shm`, so it changes the source, or fails in a read-only directory |
| Open with SQLite and read `sqlite_dbpage` | The same side effects, and one thread |
| **Index the journal or the WAL ourselves, under SQLite's locks** | About 500 lines that mirror SQLite's recovery. Chosen: it writes nothing, and any number of threads can read |

Consistency under a live writer rests on three locks and one check:

- SQLite's SHARED lock on the main file stops rollback-journal writers and the checkpoint at close.
- Read lock 0 of `-shm` stops checkpoints from writing the main file, and read lock 1 stops a restart of the log. Holding
  both shared needs no read mark, so `-shm` is never written. WAL writers keep appending.
- A process that opens the database *after* the import began creates a new `-shm` that we hold no lock on, and may
  checkpoint. So the size and modification time of the main file, and the header of the log, are compared after every
  chunk; a difference refuses the import.

The tests compare the result with SQLite on files copied in mid-transaction, and run `wal_checkpoint(TRUNCATE)` against
an open reader. Known limit: closing any descriptor drops a process's POSIX locks on that file, so a program must not
import a database that it has open itself.

## Atomicity

The volume is created without a name, and one commit names it. A deterministic id (from the name and the file) would let
a repeated import resume, but a volume that is deleted and imported again would then get its old id, and old replicas
would trust their cached pages. So the id is random.

## Resuming

| Option | Why not |
| --- | --- |
| The server finds the hidden volume by its name | Two concurrent imports would share it, overwrite each other's chunks, and one's cleanup could delete the volume that the other had just published |
| Print an id, and take `--resume ID` | A killed import prints nothing, and a script that retries would have to parse it |
| **A locked file in the user's cache directory holds the id** | Chosen: repeating the command resumes, and the protocol is unchanged |

The file is a hint only. The id in it is looked up and never created, so a published and deleted id cannot return. The
source is read again in full, and a chunk is skipped only if the server's digest equals that of the pages just read, so a
source that changed in between needs no special case. The commit checks the sum of all digests, as it always did.

## Speed

Eight workers each read, compress and send one chunk at a time. The roofline is the client's compression: 7.6 s of CPU
for 1.03 GB (30 µs a page at zstd level 1), so about 1 s on eight cores if the workers never waited for the three fsynced
copies. The target was 200 MB/s, and the path is not a device's, so it was left at 335 to 410 MB/s. Figures are in
[results-bindings.md](../results/results-bindings.md).

Chunks were 8 MiB at first, and the client peaked at 258 to 265 MB. They are now 4 MiB, growing to 16 MiB for files above
4 GiB so that the servers' manifest stays small.
That lowered the peak to 187 to 224 MB, less than the half that was expected, and the import took 2.7 to 3.1 s against
2.5 to 2.8 s (other runs, at a later commit).
