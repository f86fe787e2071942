"""Input: a Kysely program reads a row while another of its requests updates it. Another device has changed the row first,
so most of those updates are refused.
Expected (K557): as in SQLite, no read returns the value of a statement that fails.
Fault: a read shows each update until the servers have refused it.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
