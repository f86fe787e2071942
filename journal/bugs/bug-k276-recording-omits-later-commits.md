# K276: a write is recorded without the commits that follow a lost reply

Status: fixed

**Found by** the simulation's `single-writer` workload, seed 147.

**How it showed.** The only writer got `Conflict`, and its later writes `Blocked`.

**Cause.** The reply to write A was lost, and B's arrived. The next request had A and a write C that was queued without its pages.
The server records C on the writes before the request and those in it, and B was in neither.

**Fix.** The device records C itself if a committed entry follows the first of the batch.

**Cost.** It fetches the pages of those writes, only after such a lost reply.

**Test.** `write_behind_a_lost_reply_and_a_later_commit_is_recorded_on_the_device`.
