# K1019: a repeated `volume delete V --purge` destroys an earlier deleted volume with that name

Status: open

**Found by** an independent test of the operator's tools.

**How it showed.** A volume was deleted, and its name was used again. The new volume was purged twice. The earlier one could then not be undeleted.

**Cause.** Without `--id`, the command selects the volume that has the name, or else the last deleted one. The manual says so, but the command is then unsafe to repeat.

**Not built.** The client cannot tell a repetition from a purge after a plain delete: both find one deleted volume and no named one. Requiring `--id` would refuse that documented use.
From cluster version 5, the name's home shard knows its last holder. `ListDeleted` could return that id, and the client would require `--id` for any other volume.

**Case.** `cli/k1019_repeated_purge_destroys_earlier_namesake`.
