"""Input: a program reads a job. Another device cancels it, and a sync with the program's own writes brings that commit.
The program then updates the job in a Kysely transaction that runs once.
Expected (P8): `Conflict`, as without that sync. The caller has named no `retry` and no transaction that runs again.
Fault: the update overwrites the cancellation, since every attempt of `replica.transaction` skips the check against the last read.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
