"""Input: in Node.js, one call inserts a job, and the next inserts a note with `last_insert_rowid()` as its job.
Expected (W16, OR4): the note has the job's rowid, as in SQLite and in Python's connection, or the call fails.
0.4.0: the call commits a note whose job is 0. The control has both statements in one call.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
