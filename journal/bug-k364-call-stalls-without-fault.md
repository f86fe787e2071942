# K364: a call makes no progress for 30 s on a healthy cluster

Status: open. No attempt was made

Found by the test `seen_writes` at `17675a11`, with seed 16, on a machine with a load of up to 160. A device got `Unavailable`. The servers logged no warning, and no
election after their start. The cause is not known.

**Test.** None is deterministic. `seen_writes` can fail for it.
