"""Input: a queued write relies on job 3, through a read token, a trigger, a cascade or a virtual table.
Another device replaces that row, or its neighbor, by an equal one.
Expected: (P8.2, W19, W20) only the former is a conflict. It lists the row as replaced. One `mine`
commits the write, and `theirs` leaves nothing in the outbox.
"""

from support import MODES, Cluster, build_series, check_result, exit_with_status, upload_outbox

SETUP_SQL = f"""CREATE TABLE job(id INTEGER PRIMARY KEY, owner, status);
    CREATE INDEX job_by_owner ON job(owner); CREATE TABLE log(text);
    {build_series(400)} INSERT INTO job SELECT n, n, 'open' FROM series;
    CREATE TABLE event(job_id); CREATE TRIGGER close_job AFTER INSERT ON event
    BEGIN UPDATE job SET status = 'done' WHERE id = new.job_id; END;
    CREATE VIRTUAL TABLE memo USING fts5(body); INSERT INTO memo(rowid, body) VALUES (3, 'a'), (4, 'a');"""
LOG_SQL = "INSERT INTO log VALUES ('mine');"
QUERIES = [
    "SELECT upper(status) FROM job WHERE id = 3",
    "SELECT owner FROM job WHERE owner = 3",
    "SELECT status FROM job WHERE id IN (1, 3)",
    "SELECT id FROM job WHERE owner < 4 ORDER BY status",
]
WRITES = [
    "INSERT INTO event VALUES (3)",
    "DELETE FROM job WHERE id = 3",
    "UPDATE job SET id = 900 WHERE id = 3",
    "UPDATE memo SET body = 'b' WHERE rowid = 3",
]


def check_race(query: str | None, sql: str, mode: str, condition: str, choice: str | None) -> None:
    """Replaces the rows that satisfy `condition`. Without a `choice`, no conflict is expected."""
    volume = cluster.create_volume(SETUP_SQL)
    with cluster.open_resident_replica(volume) as device, cluster.open_replica(volume) as other:
        device.set_offline(True)
        token = device.query(query).read_token if query else None
        device.execute(LOG_SQL + sql, mode=mode, based_on=token)
        other.execute(
            f"DELETE FROM job WHERE id {condition}; DELETE FROM memo WHERE rowid {condition}"
        )
        other.execute(
            f"""{build_series(400)} INSERT INTO job SELECT n, n, 'open' FROM series WHERE n {condition};
            INSERT INTO memo(rowid, body) SELECT id, 'a' FROM job WHERE id {condition}"""
        )
        listings = []
        while upload_outbox(device) and len(listings) < 3:
            (conflict,) = device.list_conflicts()
            if conflict.rows:
                listings.append(any(row.is_replaced for row in conflict.rows))
            device.resolve_conflict(conflict, choice or "mine")
        is_committed = bool(cluster.read_committed_rows(volume, "SELECT * FROM log"))
        is_correct = listings == [True] * bool(choice) and (is_committed or choice == "theirs")
        check_result(f"{query or sql}, {mode}, id {condition}, {choice}", is_correct, listings)


cluster = Cluster("--shards", 1)
for condition, choice in (("= 4", None), ("= 3", "mine"), ("= 3", "theirs")):
    for index, query in enumerate(QUERIES):
        for mode in MODES if index == 0 else ["checked"]:
            check_race(query, "", mode, condition, choice)
    for sql in WRITES:
        check_race(None, sql, "checked", condition, choice)
check_race("SELECT * FROM job", "", "checked", "% 2", "mine")
check_race(None, "UPDATE job SET status = 'done'", "checked", "% 2", "mine")
exit_with_status()
