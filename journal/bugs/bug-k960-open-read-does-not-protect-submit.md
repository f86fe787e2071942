# K960: `lazypage_submit` overwrites an unseen commit while a read is open

Status: fixed

**Found by** an independent test of the clients. The fix of K513 had caused it, and no release has it.

**How it showed.** After one refused write, a loop over a cursor submitted an update for each row. One overwrote another device's later change without an error.

**Cause.** Since K513, each submit brings a sync. The replica keeps the earlier snapshot only if the application has read since its last refusal, and a transaction on raw pages counted as a read only at its end.

**Fix.** Its first page read registers its snapshot. A function that writes marks that snapshot as seen first.

**Rejected.** Marking it at the first page read. A plain UPDATE reads pages too, and would pass the check of K500.

**Test.** `extension/open_read_does_not_protect_submit`.
