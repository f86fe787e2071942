# K81: copies that cannot be opened count as intact

Status: fixed

Found by a model tester of the storage layer. With EIO from `open`, nothing was rebuilt or reported.

**Cause.** Only ENOENT marked a copy.

**Fix.** Every error marks it, except EMFILE, ENFILE and ENOMEM, which say nothing about the file.

**Tests.** `storage/unreadable_store_disk_is_counted_as_intact`.
