# K700: Python's `restore_volume` without `base` undoes commits that the caller has not seen

Status: fixed

**Found by** reading, as the same mistake as K593.

**Cause.** Without `base`, the binding read the head and passed it, so the check of the base could not fail.

**Fix.** `base` is required, as in Rust and on the command line.

**Cost.** A call without it raises `TypeError`. It must pass the LSN of the head that the caller has checked.

**Test.** `bindings/python/tests/test_history.py`.
