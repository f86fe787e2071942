"""Input: a device without the schema's pages queues an insert of a duplicate key, a migration of that table, and an insert
into an unrelated table. The migration has DDL and an UPDATE. In the control, it has only DDL.
Expected (W14): the last insert commits.
Fault: the refusal blocks the migration, and that blocks every later write.
"""

from support import Cluster, check_result, exit_with_status

SETUP_SQL = "CREATE TABLE log(message); CREATE TABLE job(code UNIQUE); INSERT INTO job VALUES (5)"
DDL = "ALTER TABLE job ADD label"

cluster = Cluster("--shards", 1)
for name, migration in (("control: DDL", DDL), ("mixed", f"{DDL}; UPDATE job SET label = code")):
    volume = cluster.create_volume(SETUP_SQL)
    with cluster.open_replica(volume) as replica:
        for sql in ("INSERT INTO job VALUES (5)", migration, "INSERT INTO log VALUES ('text')"):
            replica.queue_script(sql)
        states = [write.state for write in replica.sync().conflicts]
    rows = cluster.read_committed_rows(volume, "SELECT message FROM log")
    check_result(name, rows == [("text",)], states)
exit_with_status()
