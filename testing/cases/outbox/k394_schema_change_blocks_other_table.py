"""Input: a device that lacks the schema's pages queues an insert of a duplicate key, a trigger on that
table, and inserts into an unrelated table.
Expected: (W14) those inserts commit.
Fault: the refusal blocks the trigger, and that blocks every later write.
"""

from support import Cluster, check_result, exit_with_status

INSERT_COUNT = 1100

cluster = Cluster("--shards", 1)
volume = cluster.create_volume(
    "CREATE TABLE log(message); CREATE TABLE job(code UNIQUE); INSERT INTO job VALUES (5)"
)
with cluster.open_replica(volume) as replica:
    replica.queue_script("INSERT INTO job VALUES (5)")
    replica.queue_script("CREATE TRIGGER check_job AFTER INSERT ON job BEGIN SELECT 1; END")
    for index in range(INSERT_COUNT):
        replica.queue_script(f"INSERT INTO log VALUES ('message {index}')")
    assert replica.sync().conflicts[0].state == "refused"
rows = cluster.read_committed_rows(volume, "SELECT count(*) FROM log")
check_result("the unrelated inserts commit", rows == [(INSERT_COUNT,)], rows)
exit_with_status()
