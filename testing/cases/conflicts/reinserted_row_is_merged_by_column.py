"""Input: offline, device_a deletes a row, and inserts its key again with another tag and amount, in one write
or in two. device_b changes the amount, or the amount and the tag.
Expected: (P8) the conflict lists each column that device_b has changed. The resolution stores the chosen
side in those, and device_a's value in the others, as it does for an UPDATE.
"""

from itertools import product

from support import Cluster, check_result, exit_with_status
from support.device import resolve_conflicts

SETUP_SQL = """CREATE TABLE bonus(tag, id INTEGER PRIMARY KEY, amount);
    INSERT INTO bonus VALUES ('base', 1, 2)"""
DELETE_SQL = "DELETE FROM bonus WHERE amount <= 8"
UPSERT_SQL = """INSERT INTO bonus VALUES ('mine', 1, 9)
    ON CONFLICT DO UPDATE SET amount = amount + excluded.amount"""
WRITES = {
    "control: an UPDATE": ["UPDATE bonus SET tag = 'mine', amount = 9"],
    "one write": [f"{DELETE_SQL}; {UPSERT_SQL}"],
    "two writes": [DELETE_SQL, UPSERT_SQL],
}
MY_VALUES = {"tag": "mine", "amount": 9}
THEIR_CHANGES: list[dict[str, object]] = [{"amount": 5}, {"amount": 5, "tag": "theirs"}]

cluster = Cluster()
for name, their_values, resolution in product(WRITES, THEIR_CHANGES, ("theirs", "mine")):
    volume = cluster.create_volume(SETUP_SQL)
    device_a = cluster.open_resident_replica(volume)
    for sql in WRITES[name]:
        device_a.queue_script(sql)
    assignments = ", ".join(f"{column} = {value!r}" for column, value in their_values.items())
    cluster.open_replica(volume).execute(f"UPDATE bonus SET {assignments}")
    device_a.sync()
    conflicts = device_a.list_conflicts()
    listed_values = {column.name: column.theirs for column in conflicts[0].rows[0].columns}
    outcome = resolve_conflicts(device_a, conflicts, resolution)
    rows = cluster.read_committed_rows(volume, "SELECT tag, amount FROM bonus")
    expected = MY_VALUES | (their_values if resolution == "theirs" else {})
    check_result(
        f"{name}, {assignments}, {resolution}",
        outcome.is_complete and listed_values == their_values and rows == [(*expected.values(),)],
        f"listed {listed_values}, rows {rows}, {outcome}",
    )
exit_with_status()
