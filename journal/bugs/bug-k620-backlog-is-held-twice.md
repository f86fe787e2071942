# K620: a storage outage alone exceeds the documented memory

Status: fixed

## Found by
An independent test of earlier leads.

## Symptom
With 1 GiB of backlog a node took 2,651 MiB, and about 850 with working storage.

## Cause
The log keeps each command until a checkpoint covers it, and the tail had a copy of its whole pages. Only deltas were slices of the command.

## Fix
Whole pages are slices of the command too. The case now takes 1,618 MiB.

## Tests
`storage/outage_exceeds_memory_budget`, and `the_pages_of_a_tail_share_the_buffer_of_their_command`.
