"""Input: the origin's quota is 12 MB. A tab with the default cache pins one row, and reads a table of 32 MB in
parts. Another device commits, and the tab is reloaded.
Expected (RS11, BR1, L3): the replica evicts cached pages, so that a sync and a small write succeed.
0.4.0: the cache takes the whole quota and is never evicted. Every sync and write fails with `Io`, also after
the reload, and no call evicts a page. The control has a cache of 2 MB.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
