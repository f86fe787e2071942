# The browser client

## Waiting for the network in release 0.1.0
SQLite needs a page inside a synchronous call. In a spike, aborting and rerunning on each miss took 9.1 s
for a scan of 1,005 pages, against 4.0 s for one synchronous request per page. `Atomics.wait` on a second
worker needs cross-origin isolation. So requests are synchronous, and prefetch by query makes them few.

The costs: a reply is usable only when complete, and the worker serves nothing else meanwhile. The
client's backoff would block all tabs' offline reads for 30 s, so when no endpoint answers, sleeping
advances the client's clock instead. Advancing it right at the failure was tried first, and the
application then saw "no progress within 30s" in place of the network error.

## Coroutines
Synchronous requests had two faults. Local reads waited behind a stalled call. A write behind one existed
only as a message, and was lost with its tab.

| Option | Verdict |
| --- | --- |
| Abort a call at a miss, fetch, and rerun | Every blocking path of the client (retries, reservations, pins) would need a second form. Not built. |
| JSPI alone | Leaves out browsers that lack it. |
| Asyncify alone | 1,390,753 bytes after gzip, against 938,237, and the target is 1 MB. |
| JSPI, with an Asyncify build as the fallback | Chosen. One Rust source, and about 30 lines of JavaScript differ. |

The client holds no lock while it waits, and waits in one place. So it runs unchanged, with a coroutine for
each call. The stack in memory is copied out at a suspension, which keeps the overflow trap of the one real stack.

A `strict` write may need pages before it can enter the outbox. Turning it into a `checked` one at once would
change what a healthy call does: DDL would meet the sandbox's limits. So a call that has to wait is appended to
a log, which the next owner replays as queued writes. A write that enters the outbox at once skips the log.

What went wrong:
- Asyncify refused the module, because wasm-bindgen's shims hold references. Turning reference types off broke
  wasm-bindgen, since the C objects still declared them. The shims never wait, so they are excluded by name.
- With writes in flight together, the three-tab test got a `Conflict` on its own counter. The likely cause was
  then reproduced by dropping a reply: a resent call whose write had left the outbox ran locally a second time.
  A resent write now looks its outcome up first.

## Size
Bytes after `gzip -9`. The new client's features took the module from 976,125 to 1,155,636.

| Change, cumulative | Bytes |
| --- | --- |
| Rust at `opt-level = "z"`, and zstd without its slow strategies | 1,029,660 |
| SQLite and zstd at `z` too, zstd without inlining, and `optimize_for_size` in the standard library | 938,237 |

The changes within each row were not measured apart, and neither was their cost in speed. `wasm-opt -Oz` alone
gained 13,000 bytes.

By 0.4.0, the module had grown to 1,532,426 bytes. Its data took 147,000 of them, and its code 1,374,000. Before compression and `wasm-opt`, the
code had 3.7 MB: about 0.9 MB of C, 1.4 MB of our crates, 0.37 MB of `BTreeMap` and `BTreeSet` instances, and 0.36 MB of serde instances.
No single part had caused it.

| Change, by itself | Bytes |
| --- | --- |
| **Order the functions by the similarity of their code, and not by name** (`number-functions.js`) | -25,000, measured on top of the next two |
| **`--low-memory-unused`** | -9,700 |
| **Inline only short functions into their one caller** | -9,700 with a limit of 20 |
| Demangled names, which sort better | -6,300; the order by similarity replaces it |
| `--flatten --rereloop` | -4,200; not kept, since its effect on speed is unknown |
| The most called functions first, with one-byte indexes | -1,200 on top of the order; not kept |
| `--gufa` | -1,100; not kept |

Together, the kept changes save about 45,000 bytes. Their effect on speed was not measured. The order helps gzip's 32 KiB window, and
probably helps Brotli less. Not tried: leaving out the servers' shared catalogs, and the JSON decoder of `Call` (43 KB before compression).

Before 0.5.0, the module reached 1,650,683 bytes. Skipping `merge-similar-functions`, `code-folding` and `local-cse`, with an inlining limit of 40, gave 1,643,721 and is kept.
Also skipping `code-pushing` gave 1,646,247, or 1,640,502 with `--flatten --rereloop`. The effect on speed was not measured.
Two builds of nearly equal code in different directories then gave 1,645,126 and 1,648,045 bytes. The limit was raised from 1,650,000 to 1,660,000, so that it exceeds that variation.

## Tabs
One OPFS handle per file means one owner.

| Option | Verdict |
| --- | --- |
| A SharedWorker | Has no synchronous OPFS handles. |
| The page holds the lock and relays calls | A busy main thread stalls every tab. |
| The worker holds the lock and the channel | Chosen. |

A frozen page would keep both, so it terminates its worker on `freeze`. Stealing the lock would not free
the handles.

Found by the tests:
- A reloading owner's requests are aborted before its worker ends, and it answered other tabs with
  `Unavailable`. Release 0.1.0 pinged its page before it reported that error. Requests are now retried
  until the timeout, so the worker ends first, and the ping is gone.
- The freeze test at first froze nothing, because Playwright keeps pages visible. Only its assertion that
  the lock had moved showed this.

There are no interactive transactions: a tab that stopped in the middle of one would block the others.
