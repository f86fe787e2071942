# K787: idle watches block the large requests of their own volume

Status: fixed

## Found by
An independent test of the fix of K618.

## Symptom
With 1,115 idle devices that watched 3,600 rows each, the volume refused a read of 150 pages and a write of 200 KB, although half of the budget was free.

## Cause
A filter above 256 KiB counted as a large request of its volume. Exact filters may take half of the budget, which is all of the volume's share.

## Fix
Watchers are a request class of their own, which does not count in the volume's share. Their limit of five eighths is unchanged.

## Tests
`large_watchers_leave_room_for_the_requests_of_their_volume`.
