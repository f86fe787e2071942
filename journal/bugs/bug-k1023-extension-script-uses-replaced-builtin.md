# K1023: a script of the extension stores an index key with a replaced built-in

Status: fixed, up to the limits below

**Found by** an independent test of the fix of K510.

**How it showed.** An application replaced NOCASE, and another device added an index with it. A script or `mine` then put a duplicate into that UNIQUE index. With a replaced `lower`, a script stored the
built-in's key even on a synced device. `integrity_check` failed.

**Cause.** The extension checked only collations, and only on the device's schema. Its scripts did not set `replaced_builtins` (K826).

**Fix.** A script that writes names the replaced collations and functions, and the device's check covers both. A resolution or retry checks the outbox's offline COMMITs on the synced schema.

**Rejected.** Naming them in each COMMIT's script. Every COMMIT would sample all collations, which K510 measured at 13% each, and its schema guards need the built-in NOCASE.

**Cost.** Each such script lists the connection's functions. One that calls a replaced function directly is now refused, where it ran the built-in one.

**Limits.** An index that is added between the last sync and the commit of a resolved COMMIT is not noticed, nor is any later index on a replaced function (K1009). `lazypage_query` still runs the built-in function.

**Tests.** `extension/new_index_uses_replaced_collation` and `extension/script_stores_key_of_replaced_function`.
