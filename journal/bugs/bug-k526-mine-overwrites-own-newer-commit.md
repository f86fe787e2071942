# K526: `mine` overwrites the device's own newer commit

Status: fixed

## Found by
An independent test of a field-service company's week.

## Symptom
A status edit was refused. The technician then set the status to `done`, which committed. The conflict listed `done` as `theirs`, and `mine` stored the older value.

## Cause
A listing merged only the later edits that were blocked by the refused write. A write after the refusal does not depend on it, and leaves the outbox when it commits.

## Fix
The replica stores the cells that it assigns while a write has failed. A resolution leaves out those assignments: [superseded-assignments.md](../decisions/superseded-assignments.md).

## Rejected
See the decision.

## Cost
Beside a failed write, an overlapping write without its pages fetches them before it is sent.

## Tests
`conflicts/keep_mine_overwrites_own_later_commit`, and `conflicts::superseded` in the client tests.
