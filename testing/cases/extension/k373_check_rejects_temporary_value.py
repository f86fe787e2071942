"""Input: an offline COMMIT exchanges two values of a NOT NULL UNIQUE column with a CHECK.
Expected: (K373) it is queued, and the recovery commits it.
Fault: the COMMIT fails, because the CHECK rejects the derived script's temporary value.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import run_offline_race

SQL = "BEGIN; UPDATE stop SET position = -position; UPDATE stop SET position = 3 + position; COMMIT"
cluster = Cluster()
for name, check_sql in (("control: no CHECK", ""), ("CHECK", "CHECK (position < 10)")):
    setup_sql = f"""CREATE TABLE stop(id INTEGER PRIMARY KEY, position NOT NULL UNIQUE {check_sql});
        INSERT INTO stop VALUES (1, 1), (2, 2)"""
    query = "SELECT position FROM stop ORDER BY id"
    result, error = capture_error(run_offline_race, cluster, SQL, [], query, setup_sql)
    check_result(name, result == ([], [(2,), (1,)]), error or result)
exit_with_status()
