# K1006: after a device's own VACUUM, `mine` is refused for each older write

Status: open. No fix was tried.

**Found by** an independent check of the promises, once in 177 resolutions.

**How it shows.** `mine` fails with `InvalidArgument`, and a sync does not help. Nothing is lost: a resolution with values or a force ends the conflict.

**Cause.** A VACUUM is stored as raw pages, which count as assigning every column.

**The checker.** That is a documented limit of a resolution, and the checker reported it as `UnfoundedRefusal`. It now accepts this one refusal after a later VACUUM of the same replica.
This may have been the cause of K782, whose history was not kept.

**Case.** `conflicts/k1006_vacuum_blocks_mine`.
