# K256: renumbering redirects a COMMIT that was made after the refusal

Status: fixed

## Found by
A model tester of applications.

## Symptom
A COMMIT deleted the other device's job 103. `mine` renumbered it with the refused insert, so it deleted the device's own job.

## Cause
Every blocked COMMIT was assumed to have seen the refused one.

## Fix
A derived script stores the outbox sequences of the queued writes in its view. Only one whose view had the refused
COMMIT is renumbered. Another keeps its expectations.

## Cost
A later COMMIT that 0.2.0 queued has no position, and counts as having seen it.

## Tests
`renumbering_redirects_commit_made_after_refusal`.

## What failed
The first fix compared ranges of LSNs. A model tester showed that those of different queues overlap:
`renumbering_redirects_commit_behind_other_commits`.
