"""K325. A write from before the first sync commits, and its volume is replaced by an import.
The replica is then rolled back to a disk image from before the upload.

Expected: the write is `unknown` if its time precedes the import, or follows both current clocks, even after a purge. It is also
`unknown` after `import --restore` of an unmarked file.
`k325_wrong_clock_after_purge` runs the scenario in which it commits again.
"""

from support import exit_with_status
from support.clocks import ManualClockCluster
from support.reimport import check_device_clock, check_unmarked_import

cluster = ManualClockCluster()
check_device_clock(cluster, "correct clocks", 0, 1)
check_device_clock(cluster, "the write's time is still in the future", 3600, 1)
check_device_clock(cluster, "correct clocks, after a purge", 0, 1, "--purge")
check_device_clock(cluster, "a future time, after a purge", 3600, 1, "--purge")
check_unmarked_import(cluster, "a declared restore", "--restore")
exit_with_status()
