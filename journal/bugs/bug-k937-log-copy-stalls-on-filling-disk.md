# K937: a log's copy waits for space that another program has taken

Status: open. It is a remainder of K632: a node of 0.4.0 exits on such a disk.

**Found by** an independent test of that fix. With plain writes to tmpfs, at least 3 of 9 nodes met it, and in 1 of 3 runs two nodes did.

**How it shows.** Another program fills the disks quickly, while the logs have dropped entries, and more live ones than `log/reserve` holds.
A node logs `the disk is full` at once. If a majority does, reads and purges fail, contrary to "Full disks" in `docs/operating/operations.md`.
Nothing is lost. Free space ends it, and so does a restart of the node.

**Cause.** `handle_space` queues a copy of up to half of the free space, 16 MiB at most. If that space is gone at the write, the frame takes the whole reserve and waits.
It blocks all later frames, and the deletion of the segments that it was to free.

**Options.** None has been tried in code.

| Option | Difficulty |
| --- | --- |
| Allocate the copy's space before `start_segment`, and skip the copy if that fails | The likeliest fix. The decision is made under the log's lock, without I/O, and `Disk` has no such call |
| Copy no more than half of the reserve | A group above 4 MiB would keep its dropped entries on a nearly full disk, even after a purge |

**Test.** `storage/log_copy_stalls_on_filling_disk`, expected to fail. It is `racy`, since a timed rotation before the fault leaves nothing to copy.
