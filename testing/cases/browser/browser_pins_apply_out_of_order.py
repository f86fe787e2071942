"""Input: a tab calls `pinQuery` for missing pages on a slow link, and then with the same name for
resident ones. After both have resolved, it syncs and goes offline.
Expected (L2): the query of the last call is pinned.
Fault: the first call replaces it when its pages arrive, so the read fails with NotResident.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
