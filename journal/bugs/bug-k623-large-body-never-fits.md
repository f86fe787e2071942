# K623: an HTTP request within the limits always gets 429

Status: fixed

## Found by
An independent test of the documented limits.

## Symptom
A body of 4 MB with 1.76 million separators got 429 from an idle cluster.

## Cause
The HTTP layer kept its charge for parsing, and the request that it created counted that as another request of the volume.

## Fix
The charge ends after parsing, and is taken again only during the pause between two attempts.

## Limits
If that charge does not fit, the request ends with its last error instead of being repeated.

## Tests
`remote/large_body_never_fits_request_memory`.
