"""Input: offline, a device updates a row with a 200 KB value and background=True. Its next write
assigns another column of that table, and a constraint links the two. No other device writes.
Expected: both commit in order, with the rows that the device saw (P7.4, C12).
Fault: the compiled accesses omit the columns of CHECK and UNIQUE constraints, and a REPLACE that is
not among the statement's first three tokens. The second write overtakes the first, and is refused,
or deletes a row that it does not delete in order.
"""

import os

from support import Cluster, check_result, exit_with_status, upload_outbox

QUERY = "SELECT id, day, hour, length(photo) FROM visit ORDER BY id"
ASSIGNMENT = "visit SET hour = 9 WHERE id = 2"
SCENARIOS = {
    "CHECK": ("CHECK (hour < 17 OR photo IS NOT NULL)", "UPDATE visit SET hour = 17 WHERE id = 1"),
    "UNIQUE": ("UNIQUE (day, hour)", f"UPDATE {ASSIGNMENT}"),
    "ON CONFLICT REPLACE": ("UNIQUE (day, hour) ON CONFLICT REPLACE", f"UPDATE {ASSIGNMENT}"),
    "WITH": ("UNIQUE (day, hour)", f"WITH unused AS (SELECT 1) UPDATE OR REPLACE {ASSIGNMENT}"),
}

cluster = Cluster()


def check_write_order(name: str, constraint: str, second_sql: str, is_background: bool) -> None:
    volume = cluster.create_volume(
        f"""CREATE TABLE visit(id INTEGER PRIMARY KEY, day INT, hour INT, photo BLOB, {constraint});
        INSERT INTO visit VALUES (1, 1, 9, NULL), (2, 1, 10, NULL);"""
    )
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    first_sql = "UPDATE visit SET day = 2, photo = ? WHERE id = 1"
    device.execute(first_sql, (os.urandom(200_000),), background=is_background)
    device.execute(second_sql, mode="script" if "REPLACE" in constraint + second_sql else None)
    seen_rows = device.query(QUERY).rows
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, QUERY)
    actual = f"seen {seen_rows}, committed {rows}, refusals {refusals}"
    check_result(name, rows == seen_rows and not refusals, actual)


for scenario_name, scenario in SCENARIOS.items():
    check_write_order(f"control: no background, {scenario_name}", *scenario, False)
    check_write_order(scenario_name, *scenario, True)
exit_with_status()
