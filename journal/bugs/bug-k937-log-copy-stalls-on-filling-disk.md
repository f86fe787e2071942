# K937: a log's copy waits for space that another program has taken

Status: fixed. It was a remainder of K632: a node of 0.4.0 exits on such a disk.

**Found by** an independent test of that fix. With plain writes to tmpfs, at least 3 of 9 nodes met it, and in 1 of 3 runs two nodes did.

**How it showed.** Another program filled the disks quickly, while the logs had dropped entries, and more live ones than `log/reserve` holds.
A node logged `the disk is full` at once. If a majority did, reads and purges failed. Nothing was lost.

**Cause.** The log queued a copy of up to half of the free space, 16 MiB at most. If that space was gone at the write, the frame took the whole reserve and waited.
It blocked all later frames, and the deletion of the segments that it was to free.

**Fix.** The writer first allocates the space, in the empty file `log/allocation`, which becomes the segment at its first append. If that fails, it queues nothing, and plans again
after the next fsync. Copies of up to 64 KiB rely on the reserve. On a nearly full disk, an ordinary rotation no longer copies entries.

| Rejected | Why |
| --- | --- |
| Copy no more than half of the reserve | A group above 4 MiB would keep its dropped entries on a nearly full disk, even after a purge |
| Grow `log/reserve` for the copy | A program that keeps writing takes the space between its release and the write |
| Allocate in the segment's own file | A crash would leave a later segment behind a padded one, which replay takes for damage |

**Not covered.** A file system without `fallocate` behaves as before. So does any frame above the reserve that is queued while the disk still has ample space.

**Tests.** `storage/log_copy_stalls_on_filling_disk`, `allocation_is_no_segment_and_adds_no_bytes_to_one`.
