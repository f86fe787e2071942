# K810: a write on a read token takes two round trips

Status: fixed

## Found by
The comparison with other systems, whose write has `based_on`. At a round trip of 300 ms it took 0.64 s, and 0.31 s without a token.

## Cause
The successor of a token needs a run of the write on the device. Since 0.3.0, an online write that lacked a page fetched it for that run,
and was sent afterwards. Only later writes on the token need the successor.

## Fix
The write is stored and sent with a pending successor, as one that was queued offline is. The same call then fetches the pages, runs the write
on the view that preceded it, and stores the successor. Both requests are in flight together. The call still holds the writer lock,
and still returns only after that run.

A `script` write fetches first only while a failure is unreported, since its run then decides whether it may be sent.

## Options
| Option | Verdict |
| --- | --- |
| Leave the successor to the call that waits for the outcome | An application need not wait. A pinned query would then be unreadable offline, as in [K162](bug-k162-writes-on-one-token-conflict-with.md) |
| Record the whole outbox after the upload | It fetches all pages of every unsynced write, which can take several round trips |
| The server returns the successor | Not built. A later write on the token would have to wait for the outcome, and servers of 0.4.0 send none |

## Cost
Such a `checked` write is recorded by the server, where the device recorded it before. That is one more SQL run, and a sync if the device reads.

## Tests
`write_on_token_sends_all_requests_before_the_first_reply`, `successor_from_a_concurrent_fetch_accepts_only_the_own_change`, and those of K162.
