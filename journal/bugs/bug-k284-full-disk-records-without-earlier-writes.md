# K284: on a full disk, a write is recorded without the earlier ones

Status: fixed

**Found by** the simulation's `shared-tokens` workload, once its disk could be full: about 1 in 60 seeds.

**How it showed.** After space was freed, the only writer got `Conflict`.

**Cause.** The device ran a write that lacked expectations, could not store them, and left the recording to the server. The request
could not carry the earlier writes.

**Fix.** That sync fails with `Io`, and the next one records the write again.

**Cost.** Such an outbox is not sent until the disk has space.

**Test.** `write_whose_recording_did_not_fit_the_disk_is_recorded_on_the_earlier_ones`.

**A regression.** The first fix also failed each sync if the recording exceeded the size limit of a script, as a model tester found
(`outbox/oversized_recording_blocks_every_sync`). Such a write is again left to the server.
