# K152: a strict retry never ends on a slow link

Status: open

## Found by
A model tester of system assumptions and the Rust API.

## Symptom
A `strict` write with `retry` never returns on a slow link.

## Cause
The reservation ends before the upload does, and is not renewed.

## Fix
Not attempted.

## Tests
In `testing/cases/`: `system/strict_retry_never_ends_on_slow_link`.
