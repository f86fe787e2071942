# K560: `max_staleness` without `auto_sync` bounds nothing

Status: fixed

**Found by.** An independent test of the connectors, at release 0.4.0.

**How it showed.** A connection with `max_staleness=1` read its first snapshot for ever.

**Cause.** The option only skipped the sync of `auto_sync`, which is off by default.

**Fix.** `max_staleness` implies that sync, in Python and in Rust's `ConnectionOptions`. In Python, `max_staleness=0` syncs
before every transaction.

**Rejected.** Refusing the option alone: its meaning is clear.

**Cost.** Such a connection now syncs, as its option asks.

**Test.** `python/max_staleness_without_auto_sync_is_unbounded`, and `test_max_staleness_implies_a_sync`.
