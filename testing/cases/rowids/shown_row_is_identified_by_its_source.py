"""Input: an offline `script` write inserts the result of a SELECT, and the device reads the key of
the first new row. Another device changes the source. The first one updates the row with that key,
before or after its sync.
Expected: the UPDATE is refused if another source row has taken the key, and commits if the row is
the same, also with other values (W15, W17).
Fault: the UPDATE changes the row that was made from another source row.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE template(id INTEGER PRIMARY KEY, name, rank, is_active);
    INSERT INTO template VALUES (1, 'pump', 1, 1), (2, 'valve', 2, 0), (3, 'wheel', 3, 1);
    CREATE TABLE task(id INTEGER PRIMARY KEY, name, rank, is_done,
        code UNIQUE DEFAULT (1000 + abs(random()) % 1000000000), token DEFAULT (hex(randomblob(8))));
    CREATE TABLE job(name);
    CREATE TRIGGER copy_tasks AFTER INSERT ON job BEGIN
        INSERT INTO task(name, rank) SELECT name, rank FROM template WHERE is_active;
    END;"""
INSERT_SQL = "INSERT INTO task(name, rank)"
COPY_SQL = f"{INSERT_SQL} SELECT name, rank FROM template WHERE is_active"
TRIGGER_SQL = "INSERT INTO job VALUES ('job')"
REPLACEMENT_SQL = "UPDATE template SET is_active = id > 1"
EDIT_SQL = "UPDATE template SET rank = rank + 10"

cluster = Cluster()


def check_update(sql: str, other_sql: str, column: str, is_queued: bool) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute(sql, mode="script")
    key = device.query(f"SELECT {column} FROM task ORDER BY id").rows[0]
    cluster.open_replica(volume).execute(other_sql)
    refusals = [] if is_queued else upload_outbox(device)
    update_sql = f"UPDATE task SET is_done = 'yes' WHERE {column} = ?"
    _, error = capture_error(device.execute, update_sql, key, mode="script")
    refusals += upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT name FROM task WHERE is_done = 'yes'")
    is_same_row = other_sql == EDIT_SQL
    check_result(
        f"{sql}; {other_sql}; by {column}, {is_queued=}",
        len(rows) == is_same_row and bool(error or refusals) != is_same_row,
        f"rows {rows}, error {error}, refusals {refusals}",
    )


for is_update_queued in (True, False):
    for key_column in ("id", "code", "token"):
        for write_sql in (COPY_SQL, TRIGGER_SQL):
            check_update(write_sql, EDIT_SQL, key_column, is_update_queued)
            check_update(write_sql, REPLACEMENT_SQL, key_column, is_update_queued)
    for clause in ("ORDER BY rank", "ORDER BY rank LIMIT 1", "GROUP BY name", "RETURNING id"):
        check_update(f"{COPY_SQL} {clause}", REPLACEMENT_SQL, "id", is_update_queued)
    for query in (
        "SELECT 'next', max(rank) + 1 FROM template",
        "SELECT name, rank FROM template WHERE id = 1",
        "SELECT 'sum', (SELECT sum(rank) FROM template) WHERE NOT EXISTS (SELECT 1 FROM task)",
    ):
        check_update(f"{INSERT_SQL} {query}", EDIT_SQL, "id", is_update_queued)
exit_with_status()
