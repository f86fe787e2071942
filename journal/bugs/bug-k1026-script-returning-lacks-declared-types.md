# K1026: `detect_types` converts no row of RETURNING in `script` mode

Status: open

**Found by** an independent test of the connectors.

**How it showed.** An autocommit `INSERT ... RETURNING price` returned the stored 1250, and not its converter's 12.5.

**Cause.** Only the server runs such a write, and its outcome has no declared types, because outcome records do not store them.

**Not tried.** Compiling the statement on the device, which needs the schema's pages and a call that describes a statement without running it. `PARSE_COLNAMES` does not depend on declared types.

**Test.** `python/k1026_script_returning_lacks_declared_types` is expected to fail.
