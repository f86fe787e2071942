"""Input: a tab has two `script` writes in flight. The first is refused. The second builds a path with
a recursive query, over parent links that have a cycle.
Expected: both calls fail, and the replica still answers (R1, R3, K54).
Fault: a browser limits only the instruction count of its run, whose time is quadratic in that count.
Requires Node.js, Chromium and a built bindings/browser. The steps are in the .mjs file.
"""

from support.browser import run_browser_case

run_browser_case(__file__, timeout=180)
