"""Input: a tab shows an alert() while its execute() waits for the network, and the owning tab
closes. A third tab takes over and syncs, and the write is refused. The user discards it there, or
resolves it with "mine". The alert is closed.
Expected (C9, C28, P2.2, P7.2): a discarded write is never applied. A write that has been queued
again does not fail with Conflict, which means that nothing was applied.
bb9feb3: the first tab sends its call again. The discarded `strict` write runs on the new snapshot,
and overwrites the other device's value. The resolved `checked` write throws Conflict, and commits.
Requires Node.js, Chromium and a built bindings/browser. The steps are in the .mjs file.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
