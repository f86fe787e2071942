# K618: idle watches exhaust a node's request memory

Status: fixed

## Found by
An independent test of the JavaScript clients.

## Symptom
1,270 idle devices that watched 3,600 rows each took all of the smallest request budget. Writes to other volumes got `Overloaded`.

## Cause
Each filter counted as a small request, so no share limited them, and nothing ends a watcher of an idle volume. Their encoded requests also held the transport's budget.

## Fix
Exact filters may take half of the budget. A further one is reduced to its whole pages, and above five eighths it matches every commit. Each step matches
a superset, so no change is missed. The encoded request counts in the same share.

## Limits
The devices with reduced filters sync more often. A filter stays reduced until its next request.

## Tests
`transport/idle_watches_exhaust_request_memory`, and `filters_are_reduced_to_pages_and_then_to_every_commit`.
