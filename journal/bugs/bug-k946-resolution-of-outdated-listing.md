# K946: the resolution of an outdated listing fails with "has no conflict"

Status: fixed. The cause is inferred, and no test reproduces it

**Found by** the promise check, in one of five runs.

**How it showed.** A blocked write was listed as a conflict of its own. Its resolution failed with `InvalidArgument`, although the write was still blocked.

**Cause.** The write that it depends on had been retried, and was refused again between the listing and the resolution. The blocked write then belongs to that conflict.

**Fix.** The resolution fails with `Conflict`, after which applications list again.
