"""Input: a tab queues the DELETE of a pinned site. Another device adds a job to that site, which
the cascade would delete. The tab syncs, lists the conflicts and resolves, all online.
Expected (W19, W21): the conflict lists the new job as `side_effect`, and its token resolves it.
bb9feb3: `listConflicts` runs without fetching pages, and takes the miss for a failed write. It
lists only the site, as `failed`. `resolveConflict` then throws Conflict although nothing has
changed.
Requires Node.js, Chromium and a built bindings/browser. The steps are in the .mjs file.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
