"""Input: a Kysely increment has just needed a second run. Another device replaces job 2, and the replica then increments
the hours of the job 2 that it has read. In the control, over 1 s has passed since the second run.
Expected (P8.2, W11): `Conflict`, and the new job has no hours.
Fault: within that second, the write runs at once on the latest snapshot, which checks no row identity.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
