"""Input: a refused edit blocks a `script` write. The device then commits a newer change of the script's cell, and keeps
mine. Either the script reads its column in a subquery, or a trigger of the newer write derives the cell.
Expected: the conflict lists the script's value as `mine` and the newer one as `theirs`, and "mine" stores the former.
A subquery that does not read the column is a superseded assignment (control).
Fault: the script's assignment is dropped, and the conflict does not show its value.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT, tags TEXT, total INT);
    CREATE TABLE template(tags TEXT);
    CREATE TABLE part(id INTEGER PRIMARY KEY, price INT);
    CREATE TRIGGER add_price AFTER INSERT ON part
    BEGIN UPDATE job SET total = total + new.price WHERE id = 1; END;
    INSERT INTO job VALUES (1, 'open', '["a","b"]', 10);
    INSERT INTO template VALUES ('[]');"""
NEWER_TAGS_SQL = """UPDATE job SET tags = '["a","c"]' WHERE id = 1"""
# The column, its older expression, the newer write, and the expected `mine` and `theirs`.
SCENARIOS = {
    "control": ("tags", "(SELECT tags FROM template)", NEWER_TAGS_SQL, '["a","c"]', '["a","c"]'),
    "subquery": (
        "tags",
        "(SELECT json_group_array(value) FROM json_each(tags) WHERE value != 'a')",
        NEWER_TAGS_SQL,
        '["c"]',
        '["a","c"]',
    ),
    "trigger": ("total", "0", "INSERT INTO part(price) VALUES (5)", 0, 15),
}

cluster = Cluster("--shards", 1)
for name, (column, expression, newer_sql, mine, theirs) in SCENARIOS.items():
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute("UPDATE job SET status = 'started' WHERE id = 1", mode="checked")
    sql = f"UPDATE job SET status = 'done', {column} = {expression} WHERE id = 1"
    device.execute(sql, mode="script")
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'office' WHERE id = 1")
    assert len(upload_outbox(device)) == 2
    device.execute(newer_sql, mode="checked")
    [conflict] = device.list_conflicts()
    cells = [it for row in conflict.rows for it in row.columns if it.name == column]
    listed = [(cell.mine, cell.theirs) for cell in cells]
    device.resolve_conflict(conflict, "mine")
    assert not upload_outbox(device)
    rows = cluster.read_committed_rows(volume, f"SELECT {column} FROM job")
    check_result(name, listed == [(mine, theirs)] and rows == [(mine,)], f"{listed}, {rows}")
exit_with_status()
