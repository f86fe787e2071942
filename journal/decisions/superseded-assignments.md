# A device's newer assignment wins over its failed older one

Status: built

## Problem
A retry or a resolution queues a failed write last. The device may have assigned the same cell since, in a write that did not depend on the
failed one. The older value then replaced the newer one (K526, K527). That happened in 41 of 120 random runs with a sync between two edits.

## Decision
- Each entry keeps the sequence that it had when it was submitted, because a retry changes its position.
- While a write has failed, the ledger stores a hash of each cell that a successful write assigns. It drops them once no write has failed.
  One map serves all failed writes. A resolution adds the cells of the queued writes.
- The rebase lists a superseded cell with `mine` equal to `theirs`, and leaves its assignment out. A REPLACE stores the current value.
  A final check refuses any resolved write that still changes such a cell.
- A blocked `script` write keeps an assignment that depends on the cell's current value, such as an increment. It does if its expression
  names its own column outside a subquery (K731). Otherwise the rebase runs the statement twice: a second run that changes the cell again shows it too.
- A newer write whose expression names its own column only *modifies* the cell (K733). The map has the complement of the cell's hash for it.
  The conflict then lists both values, and `mine` stores the older one. Such a write that leaves the cell unchanged does not count.
- A column that is only the fallback of an outermost `coalesce`, `ifnull`, `iif` or `CASE` is no input. That expression assigns a value if it changes the cell.
- `retry_write` fails if the server would apply the older value. The server itself refuses a `checked` write, unless the newer write has
  restored the value that the older one expects. The map therefore also has a hash of each value. A `script` write that may overlap runs on the
  device first, so that an increment or an edit of another row is still retried. A script that searches may overlap in any row (K736).
- A blocked `script` write that reads its column in a subquery may or may not build on the newer value, so the conflict lists both values (K731).
- The SQL of the schema's triggers says whether a trigger chooses a value, stores the time, or derives it from the current rows. The map has a third hash for
  a cell that a newer write's trigger has changed. The resolved write restores a newer value that an older trigger replaces, if the older write cannot have affected that value (K739, K925, K951).
- A released `script` write that searches, and can assign a column that a newer write has assigned, is sent with the expectations of its run on the device (K736).
- A queued write without a recording runs on the device before it is sent, if it can write a column that a failed write can write.
  One that was sent before the failure needs no run: it commits only if it does not depend on the failed write. The first version counted it
  as unknown, and so refused `mine` after any wake in which the server had recorded two edits of one column.
- A retry counts as failed until it has its outcome, because it can be refused again.
- Another write whose changes are not recorded counts as assigning every column that it can write. `mine` is then refused for a changed value of
  such a column. So it is after 65,536 cells.

## Rejected
None of these was built.

| Option | Why not |
| --- | --- |
| Block the newer write | A worker whose refusal nobody has read could no longer edit the row. |
| Store the superseded cells in each failed entry | Each commit would load the scripts of all failed writes. A `script` write can also reach rows that it did not record. |
| Keep a `script` assignment whose new value differs from the recorded one | Two increments of 1 give the recorded value again, so the older one would be lost. A write may also lack a recording. |
| Ignore a newer assignment of an unchanged value | A user who types the committed value again would lose it to a released `script` write. |
| Send the hashes of the newer cells, and let the server refuse a run that changes one | It covers only K736. The other four bugs concern what the device knows or does, and nodes of release 0.4.0 would ignore the hashes. Expectations are the same check, and every node has it. |
| Turn a superseded retry into a new conflict | It would move the write behind the newer one, for no gain. |

## Limits
- An older write's trigger can store its own time over a newer timestamp, as any offline write does.
- A newer `script` write counts with the cells of its run on the device.
- A replica of release 0.4.0 has not stored the cells of its earlier commits. Each value that has changed since the refusal counts as newer (K738).
- A newer trigger or view that stores the committed value does not count, unless it is an INSERT trigger that always assigns the column (K950).
- A queued write supersedes an assignment even if it is discarded after the resolution (K954).
- A form that saves all columns supersedes all of them.
- A value that the application has computed counts as a chosen one.
- All triggers that assign one column share its class. If one derives the value, none is restored.

## Cost
Without a failed write: a few comparisons of counters for each write. Beside one, an overlapping write that lacks pages fetches them before it is sent.
