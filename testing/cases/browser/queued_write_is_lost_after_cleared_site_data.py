"""Input: the origin has persistent storage. Its site data is cleared while a tab has the replica open, by
the user or by a `Clear-Site-Data` header. After that, the tab queues three writes offline, and is reloaded.
Expected (BR1, BR8, C1): each write that `queue` has confirmed commits at the next sync. The calls may fail.
0.4.0: the worker still writes to the deleted files. All three resolve as queued, reads show them, and the
reloaded tab has an empty outbox. The control clears nothing.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
