# K595: `backup run --once` deletes the restore points of a longer retention

Status: fixed

## Found by
An independent, model-run test of earlier leads.

## Symptom
A service ran with `--retention 90d`. The manual's `backup run --once` on that target deleted every point older than 7 days, and exited with
0.

## Cause
The retention was a flag of each process, with a default, and `--once` runs the expiry too.

## Fix
The target stores its retention in the name of a marker (`crates/backup/src/retention.rs`), and each expiry lists it. Only `--retention`
changes it. A process that has the flag raises the retention again if another has shortened it, so one `--once --retention 0s` does not
change what a service keeps. A target of 0.4.0 has no retention, and nothing in it expires by age until the flag is passed once.

## Rejected
- A field of the restore point: a runner of 0.4.0 would refuse the point, so there would be no rollback.
- No expiry with `--once`: a backup from cron would never expire, and a second service would still delete.
- Inferring the retention of an old target from its points: a young target with 90 days looks like one with 7.
- Bounding the expiry by the cluster's clock, against a runner whose clock is ahead: a quiet shard's time does not advance. That limit stays
  documented.

## Cost
One listing for each round. One upgrade step. A runner of 0.4.0 still applies its own flag.

## Tests
`recovery/manual_backup_deletes_retained_points`, `target_keeps_its_retention_and_one_without_a_retention_expires_nothing`,
`only_an_explicit_retention_shortens_the_stored_one`.
