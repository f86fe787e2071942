"""Input: another device has committed to an unrelated table. A tab's execute() with `retry` is in
flight when the owning tab closes.
Expected (C28, N1): the write commits, as at bb9feb3.
65daf3c: it throws StaleSnapshot, because `resume_write` in src/write.rs ignores `retry`.
Requires Node.js, Chromium and a built bindings/browser. The steps are in the .mjs file.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
