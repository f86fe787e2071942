# Resolving a conflict

## Problem
`force` was the only way to apply a refused write. It overwrote values that nobody had seen, and left the blocked writes blocked.

## Options
| Option | Result |
| --- | --- |
| Restore the base value, run the write with its old expectations, then set the chosen value | Triggers run up to three times. Not built. |
| Run the same SQL again, behind a read token of the shown values | `n = n + 1` commits neither shown value, and a WHERE clause can match more rows. Not built. |
| Replace statements by guarded single-row ones, drop the reads, and send it in `script` mode | Built first. A review by reading broke P8 in four ways (below). |
| Replace only the statements of shown rows, keep every other expectation, and record the rest on the shown snapshot | Chosen. |

The third option dropped the expectation of the statement that had failed, even if the conflict showed only another row. "Keep theirs" then
deleted the other device's child rows through a cascade. It also dropped the read token of a blocked write, committed other values for
`INSERT ... SELECT`, and marked another customer's row after a rowid was reused. All four had one cause: an expectation was dropped, not replaced.

The cost of the chosen design is that a write with two causes has two conflicts in turn, since the server stops at the first.

## What "keep theirs" keeps
It could discard the whole transaction, or only the shown values. A transaction that sets a status and adds a note would lose the note,
although the conflict never showed it. So the other changes stay, and `discard_write` drops a whole write.

## A device's own corrections
A token's results change with the write that is based on it, so a second save on the same screen conflicted with the first. Checking the
token against the confirmed snapshot fails once a sync includes the first save. The device therefore repeats the token's queries after each
such write, and stores the results as the token's successor.
