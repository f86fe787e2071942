"""Input: the nodes do not answer. A Kysely write waits for them, and `replica.queue` stores another write. Kysely then
reads a resident table that neither write changes. In the control, no write is queued.
Expected (nodejs.md, browser.md): a call that waits for the network delays no read of resident pages.
Fault: the read returns only at the timeout of the first write.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
