# K501: concurrent syncs reset a replica again and again

Status: fixed

An independent test of restores found it. After one `VolumeRecreated`, two threads that repeated `sync` never recovered (6 of 6 runs). Beside a watch, in 20
of 40 wakes, a write committed and still failed with `VolumeRecreated`.

**Cause.** A reset fails all running syncs with `VolumeRecreated`. Each such error scheduled the next reset. So did a server's error that a thread handled
after another thread's reset.

**Fix.** A sync records the reset count at its start, and schedules a reset only if that count is unchanged. The test and the scheduling hold one lock. A sync
whose error a reset has resolved starts again, also that of a watch. A recording task that spans a reset reports a transient failure, since its error would
otherwise reach a sync of the new volume.

Restarting the requests inside `Device` was rejected. The sync inside a write would then continue on the new volume, and the write would run there.

**Cost.** None.

**Test.** `sync/concurrent_syncs_reset_each_other`.
