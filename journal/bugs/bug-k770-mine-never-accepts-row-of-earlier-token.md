# K770: `mine` never accepts a replaced row of an earlier read token

Status: fixed

**Found by** a test of the fix of K757.

**How it shows.** A form reads job 2, and another device replaces it with an equal row. The device syncs, and then queues the form's edit.
The edit conflicts. Each resolution with `mine` is refused with the same conflict, in all three modes.

**Cause.** `Refusals::accept_rows` skipped each replacement that the write's view includes. The token's view is older, so its basis never accepted the row.

**Fix.** `Refusals::accept_token_rows` compares with the view of the token's query.

**Cost.** A resolution copies each basis of the token once. Not timed.

**Case.** `rowids/token_follows_retried_insert`.
