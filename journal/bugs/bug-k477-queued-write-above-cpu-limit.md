# K477: a queued write that needs more than the server's CPU limit can never commit

Status: open

A device refuses a `checked` or `script` write that changes more pages than a server accepts, before it is queued. It cannot predict the other limit, 2 s of
the server's CPU time. A write above that is queued and shown, and is then refused with `LimitExceeded`, also by force. Its SQL stays in the outbox.

This follows from the code, and has no case. A limit that grows with the changed rows of the recording would close it, but would also lengthen the volume's turn.
