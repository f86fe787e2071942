# K577: A consumer starves the busiest volume, and then stops

Status: fixed

## Found by
An independent, model-run test of earlier leads.

## Symptom
With 128 volumes of one commit and one of 40 between two reads, no batch exceeded 136 of 1,024 commits. The busy volume's backlog expired. Every read then failed, for all volumes.

## Cause
Each volume got an equal share of a batch, and an unused share was lost. The error of one volume or shard failed the whole read.

## Fix
The volumes are read in round-robin order, and an unused share returns to the pool. A reply has the commits of the other volumes before an error.
See [the decision](../decisions/change-feed.md#one-volume-never-stops-the-others).

## Rejected
- Shares computed from the backlogs beforehand: a volume that fails or reaches a large commit would still waste its share.
- Rounds that wait for all volumes: one stalled volume would prevent every second round.

## Cost
A busy volume's commit records are listed several times for one batch. While a shard has no leader, each read waits at least 0.2 s for it.
The servers' CPU time for one delivered commit was 44, 40 and 58 µs before, and 36, 57 and 42 µs after. Those are alternating runs of development
builds on a loaded machine, each with 20 reads of 2,000 commits on 100 volumes.

## Tests
`feed/consumer_starves_busy_volume`, `feed/failing_volume_does_not_stop_others`, `feed/leaderless_shard_does_not_stop_others`.
