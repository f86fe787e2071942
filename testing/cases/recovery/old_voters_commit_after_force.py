"""Input: a node dies and is demoted, and then the other machines go down. It is forced, serves a
read and is stopped. The others return with their old disks, a device writes, and it starts again.
In the control, it is not demoted.
Expected: the others rejoin "with empty or old disks" (O12), and a commit is kept (P1.1).
Fault: the old voters recover without the demoted node. They acknowledge the write, and discard it
when they meet that node.
"""

from concurrent.futures import ThreadPoolExecutor

from support import exit_with_status
from support.forced_recovery import check_return_of_old_voters

names = ("control: a voter", "a demoted node")
list(ThreadPoolExecutor().map(check_return_of_old_voters, names, (False, True)))
exit_with_status()
