# K955: a blocked `script` increment is resolved as a constant

Status: fixed

**Found by** an independent test of the fix of K686, which caused it. No release has it.

**How it showed.** A blocked script debited an account, and had a `bind` guard or logged the balance. The device credited the account later. "mine" stored 90 in place of 1,097, and "theirs" dropped the debit.

**Cause.** One statement with a query made the whole script an outdated copy, which is resolved like a `checked` write.

**Fix.** `is_plain_copy` accepts a script only if no statement binds, aggregates, computes from a stored column, reads the table that it inserts into, or selects its rows by a subquery.

**Cost.** K686 stays open for those scripts.

**Test.** `conflicts/k955_blocked_increment_is_resolved_as_copy`.
