# K995: the promise check expects `mine` to store a superseded value

Status: fixed, in the checker

## Found by
CI, whose promise check reported `UnseenOverwrite` and `WrongResolution` for two cells. Its history was not kept.

## Symptom
The checker said that a commit had overwritten a value that its device never saw. Later reads still returned that value, so nothing had been overwritten.

## Cause
A device assigned a cell again while its older write was refused. The conflict then lists `mine` equal to `theirs`, and `mine` leaves the assignment out, as the guide says.
The checker expected the listed value to be stored. The two differ only if another device commits between the listing and the resolved write.
A copy of the workload with four times the share of `job` writes showed this in its first run, and its history has exactly that order.

## Fix
The checker expects the cell to keep its newest value, if the device has made a later write of that cell before the listing. Without such a write, it is unchanged.

## Test
The reference history has this sequence. The self-test requires a violation if the listed value is stored after all, or if the superseding write is of another device,
precedes the refused write, or follows the listing.
