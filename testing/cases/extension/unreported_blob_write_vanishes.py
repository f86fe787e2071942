"""Input: offline and outside BEGIN, the extension writes the start of a blob whose other pages are
not resident. Python ignores the result of closing the handle.
Expected: (P7.2, K208) an error, or the outbox lists the write.
Fault: nothing is committed, queued or reported.
"""

from support import Cluster, check_result, connect_extension, exit_with_status
from support.connectors import call_function

SETUP_SQL = "CREATE TABLE photo AS SELECT 'roof' AS name, zeroblob(500000) AS content"
cluster = Cluster()
for name, column in (("control: all pages", "content"), ("missing pages", "name")):
    connection = connect_extension(cluster.create_volume(SETUP_SQL), cluster.create_path())
    connection.executescript(f"SELECT {column} FROM photo; SELECT lazypage_set_offline(1)")
    with connection.blobopen("photo", "content", 1) as blob:
        blob.write(b"ab")
    states = [write["state"] for write in call_function(connection, "lazypage_outbox()")]
    check_result(name, states == ["queued" if column == "content" else "refused"], states)
exit_with_status()
