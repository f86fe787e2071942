# K733: "mine" drops an edit because a newer write has read its column

Status: fixed

**Found by** an independent test of the fix of K526. It is a regression: the case passes with release 0.4.0.

**How it shows.** A write of a status and a report is refused for the status. The device commits `report = coalesce(NULL, report)`, a `replace` over all jobs that
changes nothing, or an append. The conflict then shows the committed text as mine, and "mine" drops the report. No listing has its text.
Likewise, a refused `hours = hours + 5` is dropped after a newer `hours = hours + 1`.

**Promise.** A resolution discards only what its conflict lists.

**Cause.** `Assignments::add_write` counts each assigned cell, also if the statement derives the value from the current one. `mark_superseded_cells`
then replaces `mine` in the listing.

**Fix.** A newer expression that names its own column supersedes nothing. If it leaves the cell unchanged, it does not count. Otherwise the conflict
lists both values, also for a blocked `script` write, and the application chooses. `coalesce('newer', report)` still supersedes.
A resolution fails if a blocked `script` write would change such a cell unlisted, as through a view. See [the decision](../decisions/superseded-assignments.md).

**Rejected.** Neither was built. With a discardable row, `mine` would still drop the report. A refusal of `mine` would leave an ordinary append
without an automatic resolution.

**Cost.** Beside a failed write that it can overlap, each UPDATE of a newer write is tokenized once more. It was not timed. Other writes do no further work.

**Case.** `conflicts/k733_relative_write_supersedes_unlisted_edit`.
