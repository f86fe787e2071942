"""Input: a connection reads an attached volume in a transaction, and sets `locking_mode` to
EXCLUSIVE before it ends. Another connection of the replica then commits.
Expected: (C31, K69) the next read has that commit, or fails.
Fault: it returns the old snapshot, as all later reads do.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import read_after_locking_pragma

cluster = Cluster()
for name, mode in (("control: NORMAL", "NORMAL"), ("EXCLUSIVE", "EXCLUSIVE")):
    rows, error = read_after_locking_pragma(cluster, mode)
    check_result(name, rows == [("done",)] or (error and mode == "EXCLUSIVE"), rows or error)
exit_with_status()
