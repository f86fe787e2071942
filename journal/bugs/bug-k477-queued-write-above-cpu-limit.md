# K477: a queued write that needs more than the server's CPU limit can never commit

Status: open

A device refuses a `checked` or `script` write that changes more pages than a server accepts, before it is queued. It cannot predict the other limit, 2 s of
the server's CPU time. A write above that is queued and shown, and is then refused with `LimitExceeded`, also by force. Its SQL stays in the outbox.

| Option | Why it was not built |
| --- | --- |
| A limit that grows with the changed rows of the recording, or a higher one for a write that no call awaits | It only moves the bound. On a busy volume the write runs again in its turn, so any `submit` token could stop all other writers for that long. |
| Refusing on the device, by its own CPU time | A phone is several times slower than a server, so it would refuse writes that commit. |

A fix needs a long write to commit without holding the turn, for example by checking that the pages it has read are unchanged.

**Case.** `sandbox/queued_write_above_cpu_limit_never_commits` is expected to fail.
