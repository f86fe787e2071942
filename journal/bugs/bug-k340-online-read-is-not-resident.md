# K340: an online read fails with `NotResident` beside another thread's writes

Status: fixed

**Found by.** The stress test, in one of 12 runs in which it did not tolerate that error. The fixer found this cause by reading, and
reproduced it.

**How it showed.** `NotResident` on an online replica.

**Cause.** A read that cannot replay a queued write syncs, and builds its view again. That view included the writes that other threads had
submitted meanwhile, which could be unreadable too.

**Fix.** If that view is partial, the read uses one with only the writes that preceded it, which is all that L1 requires.

**Cost.** One more replay in that case.

**Second cause.** The stress test then showed that `begin_pages` returned `NotResident` if the sync of a stale page write had failed.
It now returns the error of that sync (P5.1).

**Tests.** `reads/online_read_beside_failing_writes`, `page_transaction_reports_the_failed_sync_of_a_stale_page_write`.
