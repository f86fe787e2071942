# K362: a cluster is not ready within 60 s after a store's disk is replaced

Status: fixed

Found by the promise check at `496add45`: seed 32 on three nodes after a wipe, and seed 52 on five after a rollback, on a machine
with a load above 100. The refilled store had all but three of about 600 objects. Six of the ten other refills of that check took 49 to 60 s.

**Cause.** The repair round that a store's start triggers skips objects that are newer than `repair_interval`, and so the last puts of the
downtime. The next round came after a pause of 20 times the first one's duration, at most 45 s. A failed copy waited as long.

**Fix.** A store that still lacks objects asks the others for a further round: after `repair_interval`, and then at doubling intervals.

**Cost.** A few more rounds during a refill. Each request withdraws the counts of unconfirmed objects until its round has ended.

**Test.** `refill_does_not_wait_for_the_pause_after_a_long_repair_round`. With the fix, the three refills of seed 32 took 6 to 14 s.
