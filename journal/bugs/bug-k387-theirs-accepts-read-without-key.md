# K387: `theirs` accepts a changed read that is listed without a key

Status: fixed

## Found by
A model tester of the fix of K305, as a lead. A model developer reproduced it.

## Symptom
As in K305, a later write completed a job whose claim `theirs` had omitted (P8.1). Its query lacked the key, or had that row beyond
the recorded sample, and the other device had also changed a second row of the result.

## Cause
The resolution compared its changed reads with the listed ones by key and value. Two rows without a key were equal in both.

## Fix
If a difference has no key, the digest of the whole result must be the listed one too.

## Cost
Such a write gets a second conflict. The first refused write still keeps all its other changes (W20), also those that follow its own
read of an omitted value. `discard_write` drops them together.

## Tests
`conflicts/keep_theirs_accepts_read_without_key`.
