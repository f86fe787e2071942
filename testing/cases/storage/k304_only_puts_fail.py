"""S1, R6: one device's large script stops all commits of its volume while object storage is down.

Input: S3 answers each PUT with 503.
device_a queues a `script` write of 6 MB of pages, and syncs in a loop.
device_b inserts single rows.
Expected: device_a gets `Unavailable`, and device_b's commits continue.
Controls: the same outage with a script of 1 MB, and another volume of the same shard.
"""

from support import exit_with_status
from support.outage import check_commits_beside_large_script

check_commits_beside_large_script(only_puts_fail=True)
exit_with_status()
