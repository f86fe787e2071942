"""Input: two connections of the extension share a replica. The COMMIT of one waits for the servers, which refuse it
later. Meanwhile the other connection reads its row.
Expected (K557): as in SQLite, a connection reads no transaction whose COMMIT has not returned.
Fault: the reader gets a value that is never committed.
"""

from concurrent.futures import ThreadPoolExecutor

from support import (
    Cluster,
    Relay,
    capture_error,
    check_result,
    connect_extension,
    exit_with_status,
    wait_until,
)
from support.connectors import call_function

QUERY = "SELECT status FROM job"

cluster = Cluster()
relay = Relay(cluster)
volume = cluster.create_volume("CREATE TABLE job(status); INSERT INTO job VALUES ('open')")
arguments = (volume, cluster.create_path(), f"&config={relay.write_config()}&timeout=60s")
with ThreadPoolExecutor(1) as executor:
    reader = connect_extension(*arguments)
    writer = executor.submit(connect_extension, *arguments).result()
    reader.execute("PRAGMA integrity_check").fetchall()
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'cancelled'")
    relay.is_dropping_all = True
    commit = executor.submit(capture_error, writer.execute, "UPDATE job SET status = 'paid'")
    assert wait_until(lambda: call_function(reader, "lazypage_outbox()")), "the outbox is empty"
    rows = reader.execute(QUERY).fetchall()
    relay.reset_faults()
    _, error = commit.result()
    executor.submit(writer.close).result()
check_result("control: the COMMIT is refused", error is not None, repr(error))
check_result("the read during the COMMIT", rows == [("open",)], rows)
exit_with_status()
