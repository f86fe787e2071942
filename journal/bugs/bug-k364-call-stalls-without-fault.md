# K364: a call makes no progress for 30 s on a healthy cluster

Status: fixed

Found by the test `seen_writes` at `17675a11`, with seed 16, on a machine with a load of up to 160. With a trace of each call, it
recurred in 2 of 150 runs of that seed.

**Cause.** A failed guard left a write of a long outbox undecided. Five exchanges with later writes were in flight, and waited for that write
on the server. They filled the device's window of four uploads, so the device never sent the write again. The server ends such a wait,
but since K341 the transport hedges past that answer until the call's timeout.

**Fix.** The window does not hold back a write that precedes one in flight.

**Cost.** After such an answer, more than four exchanges can be in flight, but each write is still in at most one.

**Wrong guesses.** A lost wake-up in the client, and SQL workers that starve at their low priority.

**Test.** `undecided_write_is_resent_while_later_writes_fill_the_upload_window`.
