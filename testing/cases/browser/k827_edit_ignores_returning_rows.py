"""Input: an edit loads its form from the rows of RETURNING, or by a query that uses a `bind` name. Another device then
changes that row, the replica syncs, and the edit saves its form.
Expected: the save gets Conflict, as it does in the control.
Fault: it overwrites the other device's commit, because neither result has a read token.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
