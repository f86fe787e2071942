"""Input: tabs of different volumes sync through one HTTP/1.1 origin. The first endpoint, or the
first two, never reply.
Expected: each sync fails over to a working endpoint.
Fault: overdue requests hold the browser's six connections, so every sync gets `Unavailable`.
"""

from support.browser import run_browser_case

run_browser_case(__file__, timeout=240)
