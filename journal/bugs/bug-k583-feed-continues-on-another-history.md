# K583: `feed read --since` continues on another history

Status: fixed

## Found by
An independent, model-run test of earlier leads.

## Symptom
After a restore that lost two commits, a reader continued from its LSN. It kept two lost rows and skipped two new ones.

## Cause
`open_feed` and `get_changes` paired the caller's LSN with the current volume id. So did `feed acknowledge` without `--id`.

## Fix
Each volume lists its earlier histories, and `HistoryPosition::is_in_history` decides whether a position continues. The commands accept the
id that came with the LSN. See [the decision](../decisions/lineage.md).

## Rejected
Requiring the id always: it breaks each script on volumes that were never recovered.

## Cost
`changes` takes one more round trip. On a recovered volume, a later LSN needs its id. A rebuild or force before cluster version 5 is not
recorded, and clients of 0.4.0 do not check.

## Tests
`feed/feed_read_continues_on_restored_history`, `position_continues_only_in_a_history_that_has_its_commit`,
`position_is_accepted_exactly_if_its_commits_are_in_the_current_history`.
