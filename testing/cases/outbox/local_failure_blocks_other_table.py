"""Input: a device that lacks the schema's pages queues an insert of a duplicate key, an update of that row,
and more inserts into an unrelated table than one exchange can record.
Expected: (W14, K394) the refusal blocks only the update.
Fault: it blocks every later write.
"""

from support import Cluster, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE log(message);
    CREATE TABLE job(id INTEGER PRIMARY KEY, code UNIQUE);
    INSERT INTO job VALUES (5, 5);"""
INSERT_COUNT = 1100

cluster = Cluster("--shards", 1)
for name, has_schema in (("control: with the schema", True), ("without the schema", False)):
    volume = cluster.create_volume(SETUP_SQL)
    with cluster.open_replica(volume) as replica:
        if has_schema:
            replica.query("SELECT * FROM sqlite_schema")
        replica.queue_script("INSERT INTO job VALUES (1008, 5)")
        replica.queue_script("UPDATE job SET code = 6 WHERE id = 1008")
        for index in range(INSERT_COUNT):
            replica.queue_script(f"INSERT INTO log VALUES ('message {index}')")
        states = [write.state for write in replica.sync().conflicts]
    actual = (cluster.read_committed_rows(volume, "SELECT count(*) FROM log"), states[:3])
    check_result(name, actual == ([(INSERT_COUNT,)], ["refused", "blocked"]), actual)
exit_with_status()
