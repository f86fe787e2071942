# K901: the check of promises uses ports that other clusters reserve

Status: fixed

**Found by** a model tester. In two runs of `check_promises.py`, the restore drill found port 13952, then 14752, in use.

**Cause.** Both were the base port plus 52, by coincidence. Both are also 10,240 plus a multiple of 32, where `cluster up` and the Rust tests hold a listener
to reserve a block. Other tests ran on that machine. The check's default and its ports in CI lay in that range too.

**Fix.** The check uses ports from 8000, and refuses a `--base-port` that overlaps the range.

**Tests.** `check_promises.py --base-port 13900` exits with 2.
