"""Input: the worker of the owner tab stops running without a `freeze` event, as in a debugger.
Expected (K28): another tab can read the replica, as it can after that event.
Fault: the owner keeps its lock and its files, so the read fails with Unavailable.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
