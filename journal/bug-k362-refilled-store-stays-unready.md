# K362: a cluster is not ready within 60 s after a store's disk is replaced

Status: open. No attempt was made

Found by the promise check at `496add45`: seed 32 on three nodes after a wipe, and seed 52 on five after a rollback. Both failed in the same minute, on a machine
with a load above 100. Commits continued. The runs ended without a final export, so their histories were not checked.

**Likely cause.** The refilled store stayed unready. It had all but three of about 600 objects, while each other store reported 474 to 808 as unconfirmed.
Whether a repair pass was only slow, or cannot end while writes continue, is not known.

**Test.** None is deterministic.
