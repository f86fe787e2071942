# K1042: Django's `bulk_update` stores a foreign key of a refused attempt

Status: fixed

**Found by** an independent test of the fix of K1021.

**How it showed.** The second attempt of `run_transaction` linked a ticket to another device's customer, which had taken the key of the first attempt.

**Cause.** `bulk_update` sends no signal, so the attempt did not know the ticket.

**Fix.** The backend wraps it, as it does the deletion.

**Test.** `python/k1042_bulk_update_keeps_key_of_first_attempt`.
