"""Input: the owner's tab receives the refusal of a `strict` insert from `sync`, and calls `close`.
After reopening, it updates the other device's row with that rowid.
Expected (P7.4): the update commits, since the refusal was reported.
Fault: `close` overtakes the unawaited `markRefusalsReported` call, so the update is blocked.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
