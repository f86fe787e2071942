"""Input: another device's unseen commit makes a Kysely write run again. The program then goes offline and reads the
pinned table of an increment (K815), or updates or deletes the row of an insert (K816).
Expected (orms.md): the offline read shows the commit, and the write to the program's own row commits.
Fault: no sync follows the second run, which the device cannot replay. The read gets NotResident, and the write Conflict.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
