# K663: the page cache takes a browser's whole quota, and then every sync and write fails

Status: fixed

**Found by.** An independent test of storage errors in Chromium, at release 0.4.0.

**How it shows.** With a quota of 12 MB and the default cache of 256 MiB, a tab read 32 MB in parts. From then on, each sync failed with
`Io`, so a pinned query kept its old row. After a reload, a one-row write and a read of a missing page failed too. The first
opening with a smaller `cacheBytes` restored syncs, but not writes.

**Promise.** RS11 tells the application to free some space after `Io`. Here evictable pages hold all of it, and no call evicts
them. BR1 and L3 then fail without an end. A native replica on a nearly full disk has the same cache.

**Cause.** `PageCache::insert_batch` in `crates/replica/src/cache.rs` evicts only at `cache_bytes`. A failed write lowers no limit
and truncates nothing. The browser's default ignores `navigator.storage.estimate()`. The cache also competes with the outbox,
`index.*` and `started-writes` for the last bytes.

**Fix.** When a write of the cache, the outbox or a sync's move fails, `cache/space.rs` tests whether `pages` can be overwritten but cannot
grow. If so, it lowers the limit by at least a quarter of the evictable bytes, moves the remaining pages down, truncates the file, and repeats the
write. Pinned pages stay. The limit returns at the next opening or download. A download that does not fit fails with `Io`.

| Other option | Verdict |
| --- | --- |
| Evict after every `Io` | One transient error would cost a downloaded volume a quarter of its pages. Not built. |
| Limit the default by `navigator.storage.estimate()` | Other data of the origin grows later, and a native disk has no such limit. Not built. |

**Wrong guess.** Freeing only what a 3 MB write needs stored it, but the next read failed on its copy in `view`. Twice as much is now freed.

**Remains.** The files `view` and `spill`, and the browser's own logs, make no room themselves. A full copy-on-write file system refuses the
overwrite too, so nothing is evicted there.

**Tests.** `browser/cache_fills_quota_and_stops_replica`, and `crates/cli/tests/client/full_storage.rs`.
