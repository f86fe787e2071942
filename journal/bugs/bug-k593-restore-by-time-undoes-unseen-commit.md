# K593: `volume restore --at` undoes a commit that the operator has not seen

Status: fixed

## Found by
An independent, model-run review of the defaults.

## Symptom
The guide's `export --at 20m` had the rows. Its `volume restore --at 20m` then selected a later snapshot, and dropped a newer commit.

## Cause
The command took the head as its base, and each command evaluated the duration again.

## Fix
`--base` is required with `--at`, as with `--to`. The guide passes the export's LSN to `--to`.

## Rejected
Refusing a duration in a restore: with a base, it undoes only commits that the operator has seen, and it prints the snapshot that it used.

## Cost
Scripts must pass `--base`.

## Tests
`cli/restore_by_time_differs_from_checked_export`, `a_time_selects_the_snapshot_for_export_and_restore`.
