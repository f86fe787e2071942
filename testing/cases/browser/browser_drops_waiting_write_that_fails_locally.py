"""Input: a `script` write waits in the write log, behind a `strict` write that needs a page. It is
valid on the servers, but violates a CHECK constraint on the tab's older snapshot. The tab closes.
Expected (C24, W3, P7.2): the write survives. It commits, or the outbox lists it.
bb9feb3: the next owner runs it on the old snapshot, and drops it after the SqlError without a
report. The writes before and after it commit.
Requires Node.js, Chromium and a built bindings/browser. The steps are in the .mjs file.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
