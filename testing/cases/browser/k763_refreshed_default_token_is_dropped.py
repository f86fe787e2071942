"""Input: a tab's token expires, and `refreshToken` returns a valid one. Both come from `token create` with the same
flags and no `--device`. The outbox is empty until the next write. The control names a device.
Expected (BR3): as in release 0.4.0, the write commits with the new token.
Fault: the tab rejects that token for its other device name, and the write fails with TokenExpired and stays queued.
After a reload with the new token, `openReplica` fails with ReplicaLocked, so the write is never uploaded.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
