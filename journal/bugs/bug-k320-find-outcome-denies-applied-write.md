# K320: `find_outcome` says that an applied write is undecided

Status: fixed

**Found by** a model tester of the operator's tools.

**How it showed.** It returned None for a committed write in the outbox, once the outcome had expired or the volume was restored.

**Cause.** The lookup had no date, and ignored the entry's state.

**Fix.** It has the date of an undecided entry (see K321). An `unknown` entry without a record gives `OutcomeUnknown`. An id that is
not in the outbox has no date, so None still covers its expired outcome, as P2.3 states.

**Cost.** None beyond K327's.

**Test.** `outbox/find_outcome_denies_applied_write`. The finder's version lost the reply with a timeout of 2 s; this one uses a backup.
