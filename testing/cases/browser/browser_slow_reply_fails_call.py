"""Input: a tab syncs with a `timeoutMs` of 30 s, through three endpoints or one.
Each reply starts after 11 s.
Expected: (K365) the sync succeeds.
Fault: each request is aborted after a third of the timeout, so every sync gets `Unavailable`.
Requires Node.js, Chromium and a built bindings/browser. The steps are in the .mjs file.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
