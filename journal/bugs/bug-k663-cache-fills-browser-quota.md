# K663: the page cache takes a browser's whole quota, and then every sync and write fails

Status: open

**Found by.** An independent test of storage errors in Chromium, at release 0.4.0.

**How it shows.** With a quota of 12 MB and the default cache of 256 MiB, a tab read 32 MB in parts. From then on, each sync failed with
`Io`, so a pinned query kept its old row. After a reload, a one-row write and a read of a missing page failed too. The first
opening with a smaller `cacheBytes` restored syncs, but not writes.

**Promise.** RS11 tells the application to free some space after `Io`. Here evictable pages hold all of it, and no call evicts
them. BR1 and L3 then fail without an end. A native replica on a nearly full disk has the same cache.

**Cause.** `PageCache::insert_batch` in `crates/replica/src/cache.rs` evicts only at `cache_bytes`. A failed write lowers no limit
and truncates nothing. The browser's default ignores `navigator.storage.estimate()`. The cache also competes with the outbox,
`index.*` and `started-writes` for the last bytes.

**Proposed fix.** After a write fails for lack of space, lower the cache's limit below its current size, truncate `pages`, and repeat
the write. That must work without first growing a journal. In a browser, also limit the default to a share of the quota.

**Case.** `browser/cache_fills_quota_and_stops_replica`.
