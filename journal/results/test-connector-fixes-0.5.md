# An independent test of the connectors' fixes

It covers remote writes, the JavaScript ORM drivers and tabs, and Python's connections and pool: K500, K502 to K504, K541 to K572 and K660 to K666.
The native programs were a development build of 6c25d9d6, which lacks 76971f60, the last change for K564. The JavaScript was that of 76971f60.
The WebAssembly module was a separate development build.

## Finds

Each case failed in at least 2 of 2 runs with a passing control. Each ran once on release 0.4.0.

| Bug | Effect | Release 0.4.0 |
| --- | --- | --- |
| K760 | Kysely's `Migrator` fails with a `read` token or without a network, although nothing is pending | passes |
| K761 | With `disableTransactions`, a failure rolls back earlier migrations | passes |
| K762 | After a default token is renewed, an ORM silently leaves its queued write behind | passes |
| K763 | A tab rejects a refreshed default token, and its write cannot be uploaded | passes |
| K764 | A connection reads another's timed-out write, which is then refused | fails |
| K765 | In an outage, a resident read waits for another connection's commit | passes |
| K766 | A killed worker's write belongs to the token from before a refresh | passes |
| K767 | An ORM's automatic second run lets the next write overwrite an unseen commit | fails |

## What held

**`may_be_applied` under faults.** One run of 70 s on one shard had 14 kills and 9 pauses of a random node, and 8 periods of held replies. Each write inserted a unique
marker, and some undecided remote writes were repeated with their id. No confirmed marker was missing, none was there twice, and none that was reported as not applied was there.

| Client | Confirmed | Not applied | May be applied |
| --- | --- | --- | --- |
| `execute_remote`, over QUIC and HTTPS | 6,271 | 0 | 17 |
| `/execute` | 3,713 | 0 | 277, all without a response |
| Four SQLAlchemy threads on two engines, `strict` and `checked` | 1,364 | 539 | 6 |

No remote write got a definite error, and `/execute` sent no 503, so the run says little about those paths. In the SQLAlchemy threads, two balances always summed to 100, and
each thread read its own commits.

**Over 100 probes, each on both versions.**

- Drizzle's recipe gave the results of 0.4.0 for 15 kinds of migration, online and offline. Four instances that started together applied each migration once, also with Kysely.
- 128 concurrent increments from two replicas all committed once. Second runs returned the right rows and row counts.
- Edits with new tables, `last_insert_rowid()`, `random()` and repeated saves worked.
- A tab of another user opened after a committed, synced or failed write, and could not upload a queued one. A tab without a valid token did not get another's.
- Python's `checked` writes, `run_transaction`, `BEGIN IMMEDIATE` and `reserve` never saw a write in flight. A timed-out transaction was refused if its reads had changed.
- K500's check refused no write of a sole device, and none with `auto_sync`.

## Costs that were measured

| Use | 0.4.0 | Now |
| --- | --- | --- |
| Commits of 8 threads on one replica in 2.5 s, at a round trip of 40 ms, default mode (one run) | 174 | 48 |
| The same with `auto_sync`, in `strict` and `checked` mode | 111 and 132 | 47 and 52 |
| Five writers in an outage, with `timeout=2` | All are queued, each after 2 s | Three are queued, the last after 5.2 s |
| `sql --remote` after a timeout | Exit code 6 | Exit code 8 |

## The changed tests, as read by a second reader

| Test | As strict as before? |
| --- | --- |
| `bindings/browser/tests/support.js`, `browser/support_browser.mjs` | The assertions are, but the coverage is weaker. All tokens now name one device, which hides K763 |
| `browser/browser_state_change_lost_on_resume` | Yes. It only names that device |
| `browser/browser_committed_write_resent_offline` | Slightly weaker. It adds `OutcomeUnknown`, still accepts `Unavailable`, and checks `mayBeApplied` for neither |
| `browser/node_read_misses_row_that_refused_its_insert`, `browser/strict_orm_write_fails_on_older_snapshot` | Yes, for the same path: they name `retry`, which was implied. They no longer cover the default |
| `bindings/browser/tests/network.test.js` | Yes. It expects the refusal of K503 exactly, and the same final row |
| `remote/remote_sql_is_linearizable_under_faults` | Stricter. A write may no longer fail with `Unavailable` |
| `remote/http_api_follows_its_reference`, `remote/overloaded_response_follows_commit`, `remote/timed_out_remote_write_claims_no_effect` | Stricter |
| `support/http_api.py` | Yes. It adds an id to each `/execute`, and the reference case checks a request without one |
| `crates/executor/tests/runner/settings.rs` | Stricter. Its sequences include the three earlier ones |
| `orm-scenarios.js`, `test_server.py`, `test_history.py`, `client/reruns.rs`, `transport/credentials.rs` | Yes. They only gain lines |

## Leads

- A timed-out default `Replica.execute` now commits as `checked`, although a row that an earlier `query` read has changed. In 0.4.0 it was refused. The guide states this.
- With `autocommit = False`, a connection that has read does not see `connection.replica.sync()`, `execute` or `discard_write` until its transaction ends.
  It went on showing a discarded write. In 0.4.0 it saw all three.
- A `script` commit is `Blocked` by another connection's refused write in flight that inserts the same unique value. In 0.4.0 it committed.
- In a JavaScript transaction, `last_insert_rowid()` after an ignored `INSERT OR IGNORE` gets `Unsupported`, with advice that does not apply.
- The guard of K545 adds 1 to the statement index in a migration's errors.
- By reading, `has_runner` stays set if the last `lock_connection` of `run_shared_transaction` fails, and an unshared directory keeps its old owner for a second token's writes.
- Not tested: the pool's idle closing and eviction, forks, Django, the mobile bindings, cleared site data, lost replies of management calls, and mixed releases.
