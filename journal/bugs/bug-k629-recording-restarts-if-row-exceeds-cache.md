# K629: a write whose old row exceeds the cache never commits in short wakes

Status: fixed, for a recording that reads up to 64 MiB more than the cache holds

**Found by** an independent test of the outbox, at release 0.4.0: 28 MB in 12 wakes without a commit.

**Cause.** The device records a write that has a staged value, or that follows many others. It fetched the replaced photo for that,
and its cache evicted the first pages before the wake ended.

**Fix.** A cache that fills during a recording raises its limit by 64 MiB, which is what one write may change. The index stores that,
so it survives a restart. The limit returns when a recording succeeds, or when no write is undecided.

**Rejected.** Letting the server record writes with staged values avoids the download, but a refusal needs the recording on the
device, and writes behind 64 others would remain. An extension without a bound lets one scan fill the device's disk.

**Tests.** `outbox/recording_restarts_if_row_exceeds_cache`, and `pages_of_an_unfinished_recording_exceed_the_limit_until_it_ends` in
`crates/replica/src/cache/tests.rs`.
