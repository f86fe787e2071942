# K152: a strict retry never ends on a slow link

Status: fixed

## Found by
A model tester of system assumptions and the Rust API.

## Symptom
A `strict` write with `retry` never returns on a slow link.

## Cause
The reservation ends before the upload does, and is not renewed.

## Fix
After three stale attempts that each outlasted a reservation, an `admin` write runs under a renewed one. Any other runs on the
server's head, like a `checked` write with `retry`, because a longer reservation would let one device stall the volume (R8).

## Cost
Such a write gets reserved rowids and the sandbox's limits. K339 covers one that only a device can run.

## Tests
In `testing/cases/`: `writes/strict_retry_never_ends_on_slow_link`, `writes/strict_retry_without_renewable_reservation`.
