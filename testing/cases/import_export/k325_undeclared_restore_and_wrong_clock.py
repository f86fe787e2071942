"""K325. A write from before the first sync meets an import that already has its effect.
Input: the import has neither a marker nor `--restore`. Or the device's clock has dated the write after the
import, and the replica is rolled back to a disk image from before the upload.
Expected (P2): the write is `unknown`, and is applied once.
Fault: it commits again.
"""

from support import exit_with_status
from support.clocks import ManualClockCluster
from support.reimport import check_device_clock, check_unmarked_import

cluster = ManualClockCluster()
check_device_clock(cluster, "control: correct clocks", 0, 1)
check_device_clock(cluster, "the write's time is between the import and the sync", 2, 2)
check_unmarked_import(cluster, "an undeclared restore")
exit_with_status()
