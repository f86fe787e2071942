# K304: a large script stalls its volume during a storage outage

Status: fixed

**Found by** a model tester of the core.

**How it showed.** S3 answered 503 while one device kept syncing a script of 6 MB. Each one-row commit of another device took 29 s.

**Cause.** The script stages its pages while it holds the volume's turn, and the put was retried until its sender gave up.

**Fix.** Before such a script takes the turn, it puts an object of one byte, so in an outage it waits without the turn. While it stages,
it repeats that probe every 2 s, and ends with `Unavailable` if one takes over 20 s plus twice the first one's time, during which no chunk was stored.
A reserved migration keeps waiting.

An earlier fix only watched the shard's storage faults. If only puts failed, those appeared after a minute. The probe first had a timeout of 5 s,
whatever the chunks did. A model tester showed that this aborted a script on storage that serves one put at a time at 400 kB/s.

**Cost.** At least one more put for each script that changes over 4 MiB. An outage that begins during the staging delays other commits by about 22 s.

**Tests.** `storage/k304_large_script_blocks_volume_in_outage`, `storage/k304_only_puts_fail`, `storage/k304_storage_changes_during_staging`.
