# K773: a bundled Kysely driver takes no reservation

Status: fixed

The CI found it: in Chromium, one of two concurrent migrators got `Conflict`. It failed in 3 of 3 repetitions, within 0.4 s of the start.

**Cause.** The key of the internal option `RESERVE` was a `Symbol()`. A page that bundles `lazypage/kysely`, and loads the replica's modules separately,
has two such symbols. So the replica ignored the option.

**Fix.** The keys of `js/internal.js` are registered symbols.

**Test.** The scenario `kysely-migrator-on-older-snapshot`, which does not depend on timing.
