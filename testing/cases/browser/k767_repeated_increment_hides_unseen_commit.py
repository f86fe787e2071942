"""Input: another device cancels a job, and increments a counter in another table. A Kysely program with default options
reads the job as 'open', increments that counter, and sets the job to 'done'. The control omits its increment.
In a second sequence, the increment is in the same table, and an update of another job follows it.
Expected (P8): the last write gets Conflict, since the program has neither synced nor named `retry`.
Fault: the driver's own second run of the increment moves the replica to the latest snapshot. The last write is then
checked against 'cancelled', which the program has never read, and overwrites it without an error.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
