# K82: a direct read of a store's file skips the block checksums

Status: fixed

Found by a model tester of the storage layer. After one misdirected write, `page read` returned another volume's pages.

**Cause.** `try_read_range` relied on the blob's checksum, which is not bound to a file or offset.

**Fix.** It uses `read_verified_with`, as every other read does. That costs a second system call per read, which was not
timed.

**Tests.** `storage/local_store_read_skips_block_checksums`.
