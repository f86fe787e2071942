# K1004: the locks of K881 did not build for Apple's targets

Status: fixed. No release had it.

**Found by** the check `mobile`.

**Cause.** A `const fn` took apart a tuple of a mutex and a condition variable, which have destructors on those targets.

**Fix.** It initializes the fields directly. That check is the test.
