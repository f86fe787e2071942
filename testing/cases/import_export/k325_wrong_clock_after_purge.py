"""K325. A write from before the first sync commits. Its volume is exported, purged and imported.
Input: the device's clock has dated the write after the import, and the replica is rolled back to a disk
image from before the upload.
Expected (P2): the write is `unknown`, and is applied once.
Fault: it commits again.
"""

from support import exit_with_status
from support.clocks import ManualClockCluster
from support.reimport import check_device_clock

cluster = ManualClockCluster()
check_device_clock(cluster, "control: the volume is only deleted", 2, 2)
check_device_clock(cluster, "the volume is purged", 2, 2, "--purge")
exit_with_status()
