# K173: volume calls do not refresh their token

Status: fixed

## Found by
A model tester of the node's front end.

## Symptom
Import, export, create and delete never refresh their token.

## Cause
`Admin` had a copy of the token.

## Fix
It shares the client's token and refresher.

## Cost
None.

## Tests
In `testing/cases/`: `security/volume_calls_skip_token_refresh`.
