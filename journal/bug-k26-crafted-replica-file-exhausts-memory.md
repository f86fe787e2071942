# K26: a crafted replica file exhausts memory

Status: open

## Found by
A model tester of the known issues.

## Symptom
A crafted 7 KB replica file takes 770 MB on opening.

## Cause
The page sets of a journal are decoded without a limit.

## Fix
Not attempted.

## Tests
In `testing/cases/`: `known/k26_journal_page_sets_exhaust_memory`.
