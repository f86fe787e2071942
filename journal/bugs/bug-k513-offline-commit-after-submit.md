# K513: after an acknowledged `lazypage_submit`, no offline COMMIT works

Status: fixed, unless the snapshot does not arrive

**Found by** a model tester of the device.

**Cause.** A COMMIT is a `strict` write, so it needs the exact pages of a snapshot. The reply to a `checked` write had no sync, and the
device's own run of that write need not have the server's pages.

**Fix.** Each write of an extension's replica carries a sync once a function has written, and the function waits for that snapshot.
The next online statement made the same sync before, in a round trip of its own.

| Other option | Verdict |
| --- | --- |
| Sync after the outcome | A second round trip for each call. Not built. |
| Queue the COMMIT as its derived `checked` script | It would commit past other devices' commits, which a COMMIT promises not to do. Not built. |

**Cost.** Consecutive calls each receive the changed pages of the working set. It was not timed.

**Remains.** The link can fail between the outcome and the pages, and a replica with large pins gets no such sync. The COMMIT then fails
without effect, as the reference says. So does an offline `strict` write of the other clients after a `checked` one.

**Test.** `extension/offline_commit_fails_after_acknowledged_submit`.
