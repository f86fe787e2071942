"""Input: an offline device runs CREATE TABLE route AS SELECT ... ORDER BY priority, and then marks the
first stop as done by its rowid. Another device changes a priority.
Expected: the rows commit with the rowids that the device saw, or the write is refused (P9.1, W11).
bb9feb3: the rows commit with swapped rowids, and the UPDATE marks the other customer as done.
"""

from support import Cluster, check_result, exit_with_status
from support.sql import check_committed_rows

SETUP_SQL = (
    "CREATE TABLE job(customer, priority); INSERT INTO job VALUES ('Adams', 1), ('Baker', 2);"
)
WRITES = [
    "CREATE TABLE route AS SELECT customer, 0 AS is_done FROM job ORDER BY priority",
    "UPDATE route SET is_done = 1 WHERE rowid = 1",
]
QUERY = "SELECT rowid, * FROM route"
CONCURRENT_SQL = "UPDATE job SET priority = {} WHERE customer = 'Adams'"

cluster = Cluster()
check_committed_rows(
    cluster, "control, same order", SETUP_SQL, WRITES, QUERY, CONCURRENT_SQL.format(0)
)
# After a refusal, the table does not exist.
race = cluster.run_race(SETUP_SQL, WRITES, None, CONCURRENT_SQL.format(3))
check_result("other order", race.refusals, race)
exit_with_status()
