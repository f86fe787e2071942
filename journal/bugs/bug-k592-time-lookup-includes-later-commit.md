# K592: `--at TIME` returns a snapshot with a commit from after TIME

Status: fixed

## Found by
An independent, model-run test of the backup.

## Symptom
Writes waited behind a migration's reservation. `export`, `volume fork` and `volume restore` with a time before the migration all gave the
data after it.

## Cause
A commit was dated when its request arrived, so the waiting writes were dated before the migration. The binary search assumes ascending
times.

## Fix
- The sequencer reads the clock when it decides the write.
- From cluster version 5, applying a commit raises its time to that of the previous commit. That covers a change to a leader whose clock is
  behind.
- The lookup also searches the 4,096 commits before its result for a later one. That covers the commits of 0.4.0.
A previous commit that is over an hour later counts as a clock error in both rules.

## Rejected
- Raising the time without a limit: one commit on a clock that is a year ahead would date all commits of that year, and `--at` would find
  none of them.
- Reading the previous time from its outcome record: the first write of an idle volume would wait for object storage.

## Cost
Two bytes in each commit's log entry, and ten for each volume in a checkpoint. A lookup lists up to 4,096 commits.

## Tests
`storage/time_lookup_includes_later_commit`, `a_lookup_includes_no_later_commit_when_the_clock_moves_backwards`.
