# K600: `backup status --verify` accepts a corrupt backup

Status: fixed

## Found by
An independent, model-run review of the defaults.

## Symptom
With one flipped bit in an object, `--verify` exited with 0. The restored volume was unreadable.

## Cause
It compared only names and lengths.

## Fix
It reads each object of the oldest and the newest point once, and compares it with the hash in its name. The error says how to copy the
object again.

## Rejected
Repairing the object in `status`: that command reads only the target.

## Cost
`--verify` downloads those objects.

## Tests
`recovery/backup_verification_accepts_corrupt_object`, `restore_refuses_a_used_cluster_and_names_the_volume_whose_object_is_damaged`.
