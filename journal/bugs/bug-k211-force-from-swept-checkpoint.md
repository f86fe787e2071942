# K211: a force from a swept checkpoint destroys volumes

Status: fixed

**Found by** a model tester of the core. The survivor's own store had missed the deletion of its checkpoint. The forced
shard lacked layers, and its sweep deleted the newer checkpoint.

**Cause.** A readable checkpoint was assumed to have all its layers.

**Fix.** After a force, a leader serves no request and stores no object until it has listed the shard. If a newer
checkpoint exists and an object of its state is missing, it halts and advises a rebuild.

**Cost.** One or two listings per forced shard.

**Tests.** `recovery/force_from_swept_checkpoint_destroys_volumes`.
