"""Input: two connections share a replica. The commit of one times out, and is refused later because another device
has changed its row. Meanwhile the other connection reads that row. The control gives the reader its own directory.
Expected (B2, K557): a connection never reads another's undecided write.
Fault: the reader gets a value that is never committed. A write is hidden only while its `commit` still waits.
"""

import lazypage
from support import Cluster, Relay, capture_error, check_result, exit_with_status
from support.connectors import restore_link

QUERY = "SELECT status FROM job"

cluster = Cluster()
relay = Relay(cluster)
for name, shares_replica in [("control: separate replicas", False), ("one replica", True)]:
    volume = cluster.create_volume("CREATE TABLE job(status); INSERT INTO job VALUES ('open')")
    directory, options = cluster.create_path(), {"config": str(relay.write_config()), "timeout": 3}
    writer = lazypage.connect(volume, directory, **options)
    reader_directory = directory if shares_replica else cluster.create_path()
    reader = lazypage.connect(volume, reader_directory, **options)
    reader.execute(QUERY).fetchall()
    writer.execute("UPDATE job SET status = 'paid'")
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'cancelled'")
    relay.is_dropping_all = True
    _, error = capture_error(writer.commit)
    assert error and error.is_queued, f"the commit has not timed out: {error!r}"
    seen_rows = reader.execute(QUERY).fetchall()
    restore_link(relay, writer.sync)
    committed_rows = cluster.read_committed_rows(volume, QUERY)
    assert committed_rows == [("cancelled",)], committed_rows
    check_result(name, seen_rows != [("paid",)], f"read {seen_rows}, committed {committed_rows}")
exit_with_status()
