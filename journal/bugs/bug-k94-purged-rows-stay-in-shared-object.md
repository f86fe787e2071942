# K94: purged rows stay in a shared object

Status: fixed

Found by a model tester of the storage layer, and by a model tester of the operator's tools. A purged row was readable
in object storage after `gc`.

**Cause.** A flush packs volumes into one object, which was rewritten only above a ratio of garbage.

**Fix.** A purge raises the shard's `purge_watermark` to its newest object. Every partly unreferenced object up to it is
relocated. Marking only the volume's current objects would miss its replaced layers. A flush or compaction that finishes
after the purge raises the watermark too.

**Cost.** A field in the checkpoint. Each older shared object is rewritten once, as soon as any part of it is
unreferenced.

**Tests.** `storage/purged_pages_stay_in_shared_object`, `storage/purged_rows_stay_in_object_storage`.
