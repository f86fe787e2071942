"""Input: a thread takes a read lock on a file just before an import closes it.
The system lacks `close_range`.
Expected: (O19, K14) the lock is held after the import.
Fault: the close releases it.
"""

from support.locks import run_lock_case

run_lock_case(has_close_range=False)
