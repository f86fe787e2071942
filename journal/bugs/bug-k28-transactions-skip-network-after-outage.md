# K28: transactions skip the network after an outage

Status: fixed, except for a suspended owner tab, which has no fix: it holds exclusive OPFS handles, which no other tab can revoke.

## Found by
A model tester of the known issues.

## Symptom
After one outage, online transactions get `NotResident` until a sync. A suspended owner tab blocks the others (documented).

## Cause
The mark that the servers are unreachable was cleared only by a reply.

## Fix
A miss in a partial view clears it too.

## Cost
The first transaction after an outage can still get `NotResident`.

## Tests
In `testing/cases/`: `sync/k28_transaction_skips_network`. `browser/suspended_owner_blocks_other_tabs` shows what remains.
