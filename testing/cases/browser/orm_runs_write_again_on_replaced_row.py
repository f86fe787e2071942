"""Input: a replica reads job 2. Another device deletes that job and inserts another, which gets rowid 2. Through
Kysely or Drizzle with default options, the replica then adds a note to job 2, or increments its hours.
The controls run the same statements with `retry: false`.
Expected (P8.2, W11): the write gets Conflict, and the new job has no note and no hours.
Fault: the servers refuse the write because the row was replaced. The driver hides that conflict and runs
the statement again on the latest snapshot, so it commits on the other customer's job.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
