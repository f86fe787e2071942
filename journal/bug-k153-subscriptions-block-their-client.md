# K153: subscriptions block their client

Status: open

## Found by
A model tester of the node's front end.

## Symptom
About 60 subscriptions block all other calls of their client.

## Cause
Each holds one of a connection's 64 streams.

## Fix
Not attempted.

## Tests
In `testing/cases/`: `transport/subscriptions_block_client`.
