# K646: the promise check's model can raise "malformed"

Status: fixed

**Found by** an independent run of the promise check. Plain SQLite raised that error in 18 of 150 generated runs, and in none with `cached_statements=0`.

**Cause.** The model follows a `volume restore` with `deserialize`. Python's cached statements survive that call. If the schema cookie is equal, they keep the root pages of the replaced database.

**Fix.** `create_database` disables the statement cache.

**Test.** `check_model_restore` in `testing/promises/mutations.py`, which the self-test runs. With the cache, it reads the row of the other table.
