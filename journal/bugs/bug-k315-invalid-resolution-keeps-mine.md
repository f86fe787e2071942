# K315: the browser takes an invalid resolution as `mine`

Status: fixed

An unverified lead, reproduced by the fixer of the connectors. `resolveConflict` with a Map, a Promise or `{ column: undefined }` overwrote the other device's value. A plain `undefined` was refused.

**Cause.** JSON turns each into an empty object, whose absent columns keep this device's values.

**Fix.** No call accepts an object that JSON would empty, and a resolution accepts no undefined value. Both are `InvalidArgument`.

**Cost.** None known.

**Tests.** `browser/invalid_resolution_keeps_mine`.
