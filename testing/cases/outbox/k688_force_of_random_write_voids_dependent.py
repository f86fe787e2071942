"""Input: a device without the pages queues a write that starts job 1 and exceeds the limit of one write, and then one
that completes job 1. The first is refused. The office deletes the photos, and the application forces both in order.
Expected (P7.1): the job ends as 'done'. It does if the first write calls no random function (control).
Fault: the second write is refused again, because it "names a row" that the first has inserted.
"""

from support import Cluster, build_series, check_result, exit_with_status

SETUP_SQL = f"""
    CREATE TABLE job(id INTEGER PRIMARY KEY, status);
    INSERT INTO job VALUES (1, 'open');
    CREATE TABLE photo(id INTEGER PRIMARY KEY, body);
    {build_series(70)} INSERT INTO photo SELECT n, zeroblob(1000000) FROM series;"""

cluster = Cluster("--shards", "1")
for name, value in (
    ("control: a constant", "printf('%.*c', 1000000, 'x')"),
    ("randomblob", "randomblob(1000000)"),
):
    volume = cluster.create_volume(SETUP_SQL)
    with cluster.open_replica(volume) as replica:
        replica.set_offline(True)
        sql = f"UPDATE job SET status = 'started' WHERE id = 1; UPDATE photo SET body = {value}"
        replica.execute(sql, mode="checked")
        replica.execute("UPDATE job SET status = 'done' WHERE id = 1", mode="checked")
        replica.set_offline(False)
        failed_writes = replica.sync().conflicts
        cluster.client.execute_remote(volume, "DELETE FROM photo")
        for write in failed_writes:
            replica.force_write(write.transaction_id)
        errors = [write.error for write in replica.sync().conflicts]
    rows = cluster.client.query_remote(volume, "SELECT status FROM job").rows
    check_result(name, len(failed_writes) == 2 and rows == [("done",)], (rows, errors))
exit_with_status()
