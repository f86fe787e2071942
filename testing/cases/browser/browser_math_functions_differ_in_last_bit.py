"""Input: a tab computes each math function for 20,000 arguments, whose results a native client has
stored.
Expected (P3.1): every result is equal, so that a lookup in an expression index finds its row.
Fault (K120): some differ in the last bit.
Requires Node.js, Chromium and a built bindings/browser. The steps are in the .mjs file.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
