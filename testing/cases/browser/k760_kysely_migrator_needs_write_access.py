"""Input: an application runs Kysely's `Migrator` at each start. No migration is pending, and the replica has
all its pages. Its token has `read` access, or the servers are unreachable. The control can write and reach them.
Expected (OR4, B5): as in SQLite and in release 0.4.0, the `Migrator` only reads, and finds nothing to do.
Fault: it returns PermissionDenied or Unavailable, because it takes a reservation before it reads.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
