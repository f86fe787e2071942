"""Input: an offline COMMIT exchanges two values of a UNIQUE column that a foreign key refers to.
Expected: (K373) it is queued, and the recovery commits it.
Fault: the COMMIT fails, because the derived script gives a parent key no temporary value.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import run_offline_race

SQL = "BEGIN; UPDATE stop SET position = -position; UPDATE stop SET position = 3 + position; COMMIT"
cluster = Cluster()
for name, key_sql in (("control: no foreign key", ""), ("parent", "REFERENCES stop(position)")):
    setup_sql = f"""CREATE TABLE stop(id INTEGER PRIMARY KEY, position NOT NULL UNIQUE);
        CREATE TABLE visit(position {key_sql}); INSERT INTO stop VALUES (1, 1), (2, 2)"""
    query = "SELECT position FROM stop ORDER BY id"
    result, error = capture_error(run_offline_race, cluster, SQL, [], query, setup_sql)
    check_result(name, result == ([], [(2,), (1,)]), error or result)
exit_with_status()
