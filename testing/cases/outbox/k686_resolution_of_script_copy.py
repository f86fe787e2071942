"""Input: a `script` write that copies a draft is refused for its guard, or is blocked by such a write. The device then
changes a draft, and the office undoes its change. The device keeps mine, at once or after a retry or force, or forces
the write twice. A write that stores an aggregate follows the same steps.
Expected (P7): "mine" stores the text that the device copied, and only a second force runs on the current rows. An
aggregate is computed again.
Fault: the write commits without the text.
"""

import itertools

from lazypage import Statement
from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status, note); INSERT INTO job VALUES (1, 'open', NULL);
    CREATE TABLE draft(id INTEGER PRIMARY KEY, body);
    INSERT INTO draft VALUES (1, 'valve'), (2, 'other');
    CREATE TABLE report(id INTEGER PRIMARY KEY, body);"""
GUARD = Statement("UPDATE job SET status = 'done' WHERE id = 1 AND status = 'open'")
DEPENDENT_GUARD = Statement("UPDATE job SET status = 'closed' WHERE id = 1 AND status = 'done'")
COPIES = {
    "INSERT": [Statement("INSERT INTO report(body) SELECT body FROM draft WHERE id = 1")],
    "UPDATE": [Statement("UPDATE job SET note = (SELECT body FROM draft WHERE id = 1)")],
}
# Each with the text that a copy of the current rows stores.
NEWER_WRITES = {
    "DELETE FROM draft WHERE id = 2": [("valve",)],
    "DELETE FROM draft WHERE id = 1": [],
    "UPDATE draft SET body = 'new' WHERE id = 1": [("new",)],
}
QUERY = "SELECT body FROM report UNION ALL SELECT note FROM job WHERE note NOT NULL"


def run_actions(copy: list, newer_sql: str, is_blocked: bool, actions: tuple) -> tuple:
    """Returns the stored texts, the errors of `actions`, and the number of remaining failed writes."""
    volume, errors = cluster.create_volume(SETUP_SQL), []
    with cluster.open_resident_replica(volume) as device:
        for script in [[GUARD], [DEPENDENT_GUARD, *copy]] if is_blocked else [[GUARD, *copy]]:
            device.queue_script(script, mode="script")
        cluster.client.execute_remote(volume, "UPDATE job SET status = 'office'")
        assert len(device.sync().conflicts) == 1 + is_blocked
        device.execute(newer_sql, mode="checked")
        cluster.client.execute_remote(volume, "UPDATE job SET status = 'open'")
        for action in actions:
            if not (writes := device.sync().conflicts):
                break
            if action in ("retry", "force"):
                call = (getattr(device, f"{action}_write"), writes[0].transaction_id)
            else:
                call = (device.resolve_conflict, device.list_conflicts()[0], action)
            errors += filter(None, [capture_error(*call)[1]])
        failed_count = len(device.sync().conflicts)
    return cluster.read_committed_rows(volume, QUERY), errors, failed_count


cluster = Cluster("--shards", 1)
for name, newer_sql, is_blocked in itertools.product(COPIES, NEWER_WRITES, (False, True)):
    title = f"{name}, {newer_sql}, blocked {is_blocked}"
    for actions, expected in (
        (("mine",), [("valve",)]),
        (("retry", "mine"), [("valve",)]),
        (("force",) * (1 + is_blocked) + ("mine",), [("valve",)]),
        (("force",) * (2 + is_blocked), NEWER_WRITES[newer_sql]),
    ):
        result = run_actions(COPIES[name], newer_sql, is_blocked, actions)
        check_result(f"{title}, {actions}", result == (expected, [], 0), result)
aggregate = [Statement("UPDATE job SET note = (SELECT count(body) FROM draft)")]
for action in ("mine", "retry", "force"):
    result = run_actions(aggregate, "DELETE FROM draft WHERE id = 1", False, (action,))
    check_result(f"aggregate, {action}", result == ([(1,)], [], 0), result)
exit_with_status()
