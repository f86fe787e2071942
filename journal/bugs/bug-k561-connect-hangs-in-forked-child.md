# K561: `connect` hangs for ever in a forked child

Status: fixed

**Found by.** An independent test of the connectors, at release 0.4.0.

**How it showed.** 8 and 11 of 40 children hung while a thread of the parent opened and closed connections.

**Cause.** The lock of `sharing.py` is held without the interpreter lock while a replica opens or closes, and the child
inherited it locked.

**Fix.** The child creates that lock again. The lock of the native pool's state is held only under the interpreter lock,
which a fork holds too.

**Cost.** None.

**Test.** `python/connect_hangs_in_forked_child`.
