"""Input: two `script` writes are in flight. The first is refused. The second builds a path with a
recursive query, over parent links that have a cycle.
Expected: every call returns, and the second write is not applied (R1, R3, K54).
Fault: the device limits only the instruction count of its run. Each iteration copies a longer path,
so the time is quadratic in that count. A server stops the same script after 2 s.
"""

import lazypage
from support import Cluster, Relay, check_result, exit_with_status, start_call, wait_until

TIMEOUT = 60
SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, parent_id, name, path);
    INSERT INTO job VALUES (1, 2, 'pump', NULL), (2, 1, 'valve', NULL);"""
PATH_SQL = """UPDATE job SET path = (WITH RECURSIVE ancestor(id, path) AS (
        SELECT 1, '' UNION ALL
        SELECT parent_id, name || '/' || ancestor.path
        FROM ancestor JOIN job ON job.id = ancestor.id
    ) SELECT path FROM ancestor WHERE id IS NULL) WHERE id = 1"""

cluster = Cluster()
relay = Relay(cluster)
client = lazypage.Client(relay.write_config(), timeout=20)


def check_calls(name: str, first_id: int) -> None:
    device = cluster.open_resident_replica(cluster.create_volume(SETUP_SQL), client)
    relay.is_holding_replies = True
    update_sql = "UPDATE job SET path = 'a' WHERE id = ?"
    calls = [start_call(device.execute, update_sql, (first_id,), mode="script")]
    wait_until(lambda: len(device.list_outbox()) == 1)
    calls.append(start_call(device.execute, PATH_SQL, mode="script"))
    wait_until(lambda: len(device.list_outbox()) == 2)
    relay.is_holding_replies = False
    has_results = wait_until(lambda: all(call.done() for call in calls), TIMEOUT)
    errors = [call.result()[1] if call.done() else "no result" for call in calls]
    check_result(name, has_results, errors)


check_calls("control: the first write commits", 1)
check_calls("the first write is refused", 3)
exit_with_status()
