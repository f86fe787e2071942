# Reserved rowids by origin

## Problem
All inserts of a statement into one table took its reserved rowids in turn. If a trigger inserted one row more or fewer on the server, each later row got another id than the
device had shown (K335). A guard kept later writes from reaching the wrong row, but W17 promises final ids.

## Options
| Option | Verdict |
| --- | --- |
| Refuse the write if an id has moved | `script` mode exists to run on other data. |
| A separate range of ids for each origin | It needs no list. But the device does not know the counts before the run, and ids would not increase in the order of the inserts. |
| Send the origin of each id | Chosen. |
| Also cover the keys of a SELECT's source rows | Those hashes depend on the query plan. The ids would also stop following the SELECT's ORDER BY. |

None of the rejected options was built.

## Design
An origin is the index in the statement's VALUES clause, the names of the running triggers, and the INSERT within the innermost one. A recording lists the ids of each origin as ranges.
On the server, a row takes the next id of its origin, or else a surplus id.

Row i of a VALUES clause is not listed if it has id i, so a plain INSERT sends an empty list. An INSERT ... SELECT sends one range. Origins that alternate in one table need a range for each row.

The rows of one origin, such as those of a SELECT, are still matched by position. The comparison that gives moved rows substitute ids now runs for each origin.
A table in which the device showed no row keeps the rule by position, so the rows of a skipped trigger get the same ids in each replay.

A write that 0.3.0 recorded has no list, and keeps its rule. A trigger that is created again under another name is another origin, so its rows get surplus ids.

## Evidence
`each_shown_row_commits_with_its_rowid_and_no_other_row_takes_it` generates 300 schemas with BEFORE, AFTER and INSTEAD OF triggers, `RAISE(IGNORE)`, FTS5 and R*Tree.
It changes the triggers and their conditions before the commit. In `shown_rowid_is_confirmed_only_for_a_row_of_the_same_origin`, four inputs now keep 11 ids instead of 5.
