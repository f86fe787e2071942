# K1040: with a replaced function, `lazypage_queue` needs the schema's pages

Status: open. It is a cost of the fix of K1023, which prevents a corrupt index.

**Found by** an independent test of that fix.

**How it shows.** An offline script on a replica without the schema fails with `NotResident`, even if it calls no function. The other clients have the same rule.

**Not tried.** The check could be left to the servers, but those of 0.4.0 ignore `replaced_builtins`.

**Case.** `extension/k1040_replaced_function_needs_schema_offline`.
