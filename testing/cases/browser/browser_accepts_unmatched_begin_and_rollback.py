"""Input: a tab sends "begin", an UPDATE and "rollback" as three calls of `execute`, and of `queue`. Drizzle's
sqlite-proxy driver sends these statements for a transaction whose callback throws.
Expected: "begin" fails, since docs/reference/browser.md excludes interactive transactions, or the UPDATE is rolled back.
270b0c88: all three calls succeed, and the UPDATE is committed.
Requires Node.js, Chromium and a built bindings/browser. The steps are in the .mjs file.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
