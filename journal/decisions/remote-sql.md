# SQL without a replica, and reservations for migrations

## Problem
A serverless function or a report had to create a temporary replica. Each one left a lease of 45 days, and at 10,000 leases every sync of that device
name failed. One GROUP BY on 1.14 GB downloaded 150 MB in 140 round trips. Separately, 0 of 9 Alembic migrations of a table with 300,000 rows committed
beside five commits a second.

## One path for HTTP and the libraries
| Option | Verdict |
| --- | --- |
| A gateway that uses the client library with a replica in memory | It takes leases, and blocks a thread for each request. Not built |
| An HTTP handler that calls the sequencer | It would repeat authorization, routing, admission and the limits. Not built |
| Callers build an ordinary exchange without a creation LSN | Such a write counts as queued before a first sync. It marks the volume, and its rowids are checked against LSN 0. Not built |
| **Two operations, `Query` and `Execute`. The HTTP handler encodes one and passes it to the node's own request handler** | Chosen. The leader turns `Execute` into an exchange, dated at its head |

The HTTP path encodes and decodes each message once more than it has to. That is the price of having no second path to check.

**Rowids.** A script without a slot takes rowids from the surplus lane, with a random 16-bit slot for each 250 ms. At 1,000 inserts a second, about
one pair would collide in every second such period (calculated). Nobody sees a remote write's rowids before its commit, so it uses SQLite's own rule, as `strict` does.

**Row identity.** With the view at the request's arrival, an UPDATE would conflict with a concurrent REPLACE of its row, although the caller has seen neither.
So a remote write has no view, and only `based_on` ties it to earlier rows.

**Guards.** `script` mode refuses an UPDATE of no row, because a queued edit would otherwise vanish silently. A remote caller waits for the result, and
expects SQLite's behaviour, so the guard is optional there.

## Migrations
| Option | Verdict |
| --- | --- |
| Buffer the transaction, and run it at the commit under a reservation, as `sql --reserve` does | Alembic and Django read after they write |
| Replay a stale transaction under a reservation, and compare its results | It does the work twice, and `strict` would no longer refuse. Not built |
| **Reserve when the transaction's first write begins, and renew until it ends** | Chosen |

The risk is an application that stops inside the transaction, and so blocks every device. The reservation therefore ends after 3 s without a statement.
It is automatic only for an administrator's schema change, which could otherwise never commit on a busy volume. A data migration, and Django's separate
transaction that records a migration, need the option `reserve`.

## Deleting a replica
A replica has two alternating state files. A crash between their removals could bring back an older outbox. So a marker file is synced first, and the
next opener finishes the deletion. The lock file is removed too, so an opener checks that the file which it has locked is still in the directory.
