# K304: a large script stalls its volume during a storage outage

Status: partly fixed. If only puts fail, other commits still wait until a flush or checkpoint has failed. No attempt was made at that

**Found by** a model tester of the core.

**How it showed.** S3 answered 503 while one device kept syncing a script of 6 MB. Each one-row commit of another device took 29 s.

**Cause.** The script stages its pages while it holds the volume's turn, and the put was retried until its sender gave up.

**Fix.** Staging ends with `Unavailable` once the shard reports a lasting storage fault. Other commits wait only until that is
detected: about 8 s if reads fail too, and otherwise until a flush or checkpoint has failed. A reserved migration keeps waiting.

**Test.** `known/k304_large_script_blocks_volume_in_outage`. `known/k304_only_puts_fail` shows what remains.
