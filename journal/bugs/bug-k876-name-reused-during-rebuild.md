# K876: a name that is reused during a rebuild accepts a purged volume's tokens

Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** While `cluster rebuild` verified checksums, a volume was created with the name of a purged one. That one's tokens opened it for good.

**Cause.** A rebuild adopts the retired names last.

**Fix.** Until its rebuild is complete, the home shard reads the lost cluster's checkpoint before a volume takes a name, and adopts the records of that name. The name of a volume that is not adopted yet counts as used.

**Rejected.** Refusing creations until then: a rebuild with a damaged volume can stay incomplete for good.

**Cost.** During an incomplete rebuild, a creation, fork or undelete reads a checkpoint.

**Test.** `security/name_reused_during_rebuild_accepts_old_token`.
