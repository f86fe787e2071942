# K206: an offline cascade fails a valid foreign key

Status: fixed

Found by a model tester of the core. An offline DELETE of a pinned parent raised a foreign key error.

**Cause.** The cascade looks the deleted parent up to cancel a violation. Its index page was unknown, so the parent was
assumed to exist.

**Fix.** A miss in that lookup leaves the foreign key counters to the server.

**Cost.** None known.

**Tests.** `writes/offline_cascade_fails_valid_foreign_key`.
