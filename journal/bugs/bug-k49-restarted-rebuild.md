# K49: a repeated rebuild exits 0 with a volume missing

Status: fixed

**Found by** a model tester of the operator's tools. The first rebuild had failed for one volume, and all steps were
repeated.

**Cause.** A rebuild stopped at the first checkpoint with volumes, although that cluster had not adopted its predecessor
whole.

**Fix.** A rebuild reads the last checkpoint of every generation that no later one has adopted whole
(`rebuild/sources.rs`), and skips each volume that a later generation has or had. A shard remembers what an unfinished
rebuild has adopted.

**Cost.** A field in the checkpoint header.

**Tests.** `recovery/restarted_rebuild_omits_volumes_and_exits_0`.

**A regression of this fix,** found by a model tester of the change: the generations were adopted concurrently, so an
older volume could take the name of a newer one. It is now adopted only after every newer volume of its name, and is
otherwise reported as a failure. Ids are also followed through generations that release 0.2.0 has swept. Test:
`recovery/rebuild_gives_name_to_older_volume`. A shard that has lost all its objects is now a failure too, if another
shard's checkpoint shows that the cluster ran for a minute.
