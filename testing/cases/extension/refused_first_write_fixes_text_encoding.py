"""Input: a replica's first write on an empty volume is refused, because another device has created
a table there. That device chose UTF-16. The replica syncs and reads.
Expected: (P3.1) the rows.
Fault: every query fails, because a pooled connection keeps the encoding of the refused write.
"""

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

cluster = Cluster()
for name, encoding in (("control: UTF-8", "utf8"), ("UTF-16", "utf16le")):
    cluster.client.create_volume(encoding)
    replica = cluster.open_replica(encoding)
    connect_extension(encoding, cluster.create_path()).executescript(
        f"PRAGMA encoding = {encoding}; CREATE TABLE note AS SELECT 'é' AS body"
    )
    assert capture_error(replica.execute, "CREATE TABLE note(title)")[1]
    replica.sync()
    result, error = capture_error(replica.query, "SELECT * FROM note")
    check_result(name, not error and result.rows == [("é",)], error or result.rows)
exit_with_status()
