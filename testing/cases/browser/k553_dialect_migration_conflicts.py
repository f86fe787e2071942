"""Input: a Kysely migration updates every job, and outlasts its reservation. Another device then inserts a job. The
instance is built from `LazypageDialect`. The control is built by `kysely`.
Expected (K553): the migration commits.
Fault: the dialect cannot start the `Migrator` again, which returns Conflict.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
