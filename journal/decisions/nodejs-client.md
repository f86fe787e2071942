# The Node.js client, and one interface for JavaScript

## Problem
A Node.js service could only load the SQLite extension. With a 40 ms round trip and 50 other commits a second, 0 of 40 transactions
committed, and a page miss blocked the event loop for up to 30 s. ORMs lost atomicity and read tokens.

The same load now commits 40 of 40, in 40 runs of the callback in `checked` mode and 41 in `strict` mode. The longest delay of the event loop was 8 ms.

## One interface
`crates/api` has the browser's former `Call` enum, and the state that spans calls. Both bindings carry its JSON messages, and share the
JavaScript of `Replica`, transactions, edits and watches. Each has only a channel of its own.

`client/json` stayed where it was. Its values and scripts moved to `core` for the HTTP API. Its reports also serve the command line, Python and the
extension, which use no `Call`. Python, Kotlin and Swift keep typed bindings: the next table shows what JSON and a thread cost a short read.

The package stays in `bindings/browser`, which about 30 cases and scripts name. The addon is a member of the workspace, so the usual build checks it.

## Where a read runs
CPU time of the whole process for a resident read of one row, on a busy 32-core machine:

| Option | µs |
| --- | --- |
| On a thread, through JSON | 140 to 182 |
| **On the event loop if it is short, and otherwise on a thread** | 19 to 28 |
| better-sqlite3, a prepared statement | 6 to 7 |

The pool is not libuv's, whose four threads would all wait during an outage. A read on the loop must neither wait nor run long:

| Hazard | Options |
| --- | --- |
| Another thread holds the engine's lock during an fsync | Testing the lock first leaves a race at each later acquisition, which a busy reader would lose at most writes. So the reader gets exclusive use, and other threads wait for it |
| A long query | Limits on instructions, page reads, output and memory. The read then starts again on a thread |
| One slow function | The first version missed this: `LIKE` on 40 KB held the loop for 1.5 s, and `randomblob` for 0.4 s. A lower `SQLITE_LIMIT_LENGTH` was rejected, since `printf` may then return NULL. Only functions of linear time are allowed |
| A loop of short reads, which never leaves the microtask queue | A turn of the loop after each 2 ms |

## The cost of a short read
The target was twice better-sqlite3's CPU time. The profile is flat: SQLite itself is 6% of a read of one row. Node.js takes 19%, allocation and copying 19%, and
the rest is the read token, the working set and the executor's checks. Each row has a run of its own, so compare within a row.

| Build | 1 row; better-sqlite3 | 8 rows; better-sqlite3 | 100 rows; better-sqlite3 |
| --- | --- | --- | --- |
| First version: an incremental release build | 24.8; 5.8 | 50.2; 15.4 | 190; 94 |
| Link-time optimization and mimalloc | 19.6; 6.1 | 40.8; 18.7 | 140; 116 |
| The same, with `readToken: false` | 14.6; 6.1 | 25.6; 18.7 | 77; 116 |

The target is missed for all but the medium size. These are the ranges of the ratio in six runs, three of them on the final code:

| | 1 row | 8 rows | 100 rows | 5,000 rows | Aggregate |
| --- | --- | --- | --- | --- | --- |
| `query` | 2.8 to 3.2 | 2.2 to 2.5 | 1.2 to 1.4 | 1.9 to 3.1 | 1.8 to 2.1 |
| With `readToken: false`, as in the ORM drivers | 2.0 to 2.3 | 1.2 to 1.6 | 0.6 to 0.8 | 2.0 to 2.7 | 1.7 to 2.2 |

In WAL mode, better-sqlite3 reads one row in 3.0 to 4.5 µs.

mimalloc alone lowered the allocator's share of the profile from 13% to 9%. In a library it needs another model of thread-local storage, so
it is a feature that the workspace's build leaves off.

Not built:
- A token that is encoded on first use. By the profile it saves about 15%, and it makes `readToken` a getter.
- A cache of results. It would win this benchmark, which repeats 100 keys, and say nothing about reads.
- A prepared read that skips the tokenizer and three copies of the script. It is the next step for one row, and would not reach the target alone.
- Blobs outside JSON. Writing and reading 20 MB delayed the loop by 300 ms.

## What threads showed
- `submit` released its claim on a write, and the wait took it again. Between coroutines nothing runs there. On threads, the next transaction
  read that write, and got `Blocked`. The interface now keeps the claim.
- A read token from another replica can be newer than this one's snapshot, and the transaction reported a conflict that did not exist. It now syncs once first.
- A write through the replica inside a callback preempts the transaction, which then repeats that write. Node.js refuses it, by `AsyncLocalStorage`.
  A browser has no equivalent.

## ORMs
| Question | Options |
| --- | --- |
| A single write | `strict` loses to every other commit. `script` would overwrite blindly when queued. **`checked` with `retry`** runs on the head online, and is checked offline. Such writes are pipelined |
| Transactions | A driver gets BEGIN and COMMIT, and cannot repeat the callback. So `drizzle()` and `kysely()` replace the method that has the callback. A plain Kysely dialect has one attempt |
| Forms | A version column needs a change of the schema. Tokens of all the replica's reads would make unrelated reads conflict. **An edit is a handle with its own tokens**, which either ORM takes in place of the replica |

An edit keeps the earlier token of a repeated query, unlike Python's DB-API. Code often reads a row again just before it saves, and that would hide the change.

## Watches across tabs
The owner has one event stream for all watches and subscriptions. Each of those polls it with a cursor, so a lost reply or a new owner needs no
further protocol. Keeping only the newest result was the first design. It reports equal rows twice if a value changes and changes back.

The job board lost its pin and its subscription, but only 12 of its 316 lines. Most of it protects typed text, which a watch does not.
