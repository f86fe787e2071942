# K607: `backup restore --at` serves a device whose revocation is in the backup

Status: fixed

## Found by
An independent, model-run review of the defaults.

## Symptom
A device that was revoked between two points read and deleted rows after a restore of the first.

## Cause
The command read the revocations of the chosen point.

## Fix
It reads those of the newest point. If that list is damaged, it fails, unless `--allow-damaged` selects the newest intact one. No fix is
possible for a revocation after the newest point.

## Rejected
The union of both points: it would undo a `device restore`.

## Cost
None.

## Tests
`security/restore_of_earlier_point_revives_revoked_device`, `restore_needs_a_flag_to_skip_damaged_revocations_of_the_newest_point`.
