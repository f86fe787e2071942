"""Input: as in recovery/old_voters_commit_after_force, but the forced node has never started.
Expected: a commit is kept (P1.1, O12).
270b0c88: only the forced node's disk records the force. The old voters acknowledge a write, and discard
it when they meet that node.
"""

from support import exit_with_status
from support.forced_recovery import check_return_of_old_voters

check_return_of_old_voters("a demoted node", is_demoted=True, is_started=False)
exit_with_status()
