"""Input: an edit stores a row and reads it back in the same call or transaction. Another device
then changes that row, the replica syncs, and the edit saves its form.
Expected (orms.md, OR5): the save gets Conflict, because the result of one of its reads has changed.
Fault: it overwrites the other device's commit. `execute` and `queue` record no query of a script
that writes, and a transaction's token evaluates last_insert_rowid() without the insert.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
