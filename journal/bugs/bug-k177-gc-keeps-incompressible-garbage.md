# K177: `gc` keeps 80% garbage

Status: fixed

Found by a model tester of the storage layer. Overwritten photos stayed in a base of mostly compressible pages.

**Cause.** The planner multiplied the overwritten pages by the mean page size.

**Fix.** A forced plan counts each at the full page size, an upper bound. So `gc` rewrites a well compressed base at
less than 5% garbage.

**Tests.** `storage/gc_keeps_deleted_incompressible_pages`.
