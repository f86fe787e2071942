# K26: a crafted replica file exhausts memory

Status: fixed

Found by a model tester of the known issues. A crafted 7 KB replica file took 770 MB on opening.

**Cause.** The page sets of a journal were decoded without a limit, and six bytes can expand to 4 MB.

**Fix.** Every journal is decoded under the limit of one message, plus four blocks of 65,536 pages for each byte of the
file. Above it the cache is emptied, or the state is `Corrupt`.

**Tests.** `sandbox/k26_journal_page_sets_exhaust_memory`.
