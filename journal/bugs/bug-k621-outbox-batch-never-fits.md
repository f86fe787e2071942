# K621: with the smallest `request_memory_bytes`, an outbox never drains

Status: fixed

## Found by
An independent test of the documented limits.

## Symptom
28 queued `checked` writes of 8 MB never committed. Every sync recorded them again.

## Cause
When the recordings filled the request's memory, the whole exchange failed, and the device repeated the same batch.

## Fix
The writes that are recorded by then are decided, and the others stay undecided, as at the limit on changed pages.

## Limits
One write whose recording alone exceeds three quarters of the budget still gets `Overloaded`.

## Tests
`sandbox/outbox_batch_never_fits_request_memory`.
