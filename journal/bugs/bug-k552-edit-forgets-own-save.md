# K552: an edit forgets its own save after 256 other writes with tokens

Status: fixed

An independent test of the npm package found it, with one replica that a service shares among its forms.

**Cause.** A replica keeps the successors of only 256 queries, for all tokens together.

**Fix.** After a committed write, the edit replaces its tokens by their successor. It does not while a later write of the edit is running, since that may be refused.
A higher limit was rejected, because it only moves the failure.

A queued save may still be refused, so the edit keeps its successor beside the tokens. If the next save conflicts with those, it runs once more on the successor.
That is safe whatever has become of the queued save, since the successor holds only what the edit has read and written.

**Limits.** The limit still applies to tokens that an application passes itself, and to a queued save that lacked the pages for its successor.

**Cost.** One more local call for each save.

**Test.** `browser/edit_conflicts_with_its_own_save`.
