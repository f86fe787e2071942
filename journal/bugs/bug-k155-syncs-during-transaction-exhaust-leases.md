# K155: syncs during a transaction exhaust the leases

Status: fixed

## Found by
A model tester of system assumptions and the Rust API.

## Symptom
Syncs during an open transaction exhaust the device's leases.

## Cause
Every lease on a held snapshot was kept.

## Fix
Only the newest is.

## Cost
None.

## Tests
In `testing/cases/`: `sync/syncs_during_open_transaction_exhaust_leases`.
