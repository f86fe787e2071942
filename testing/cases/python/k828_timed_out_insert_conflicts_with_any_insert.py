"""Input: an INSERT with a new text key and without a mode times out. Another device inserts a row
with another key into that table, and the replica syncs.
Expected (handle-timeouts.md): it is sent as `checked`, and is "refused only if its rows have
changed". A row with a primary key is identified by that key, so it commits.
Fault: it is refused, because its hidden rowid would be 2 instead of 1.
"""

import lazypage
from support import Cluster, Relay, capture_error, check_result, exit_with_status

SCHEMA = "CREATE TABLE note(id TEXT PRIMARY KEY); CREATE TABLE visit(id TEXT PRIMARY KEY)"
cluster = Cluster()
relay = Relay(cluster)
relay.is_dropping_all = True
for name, table in [("control: another table", "visit"), ("the same table", "note")]:
    volume, directory = cluster.create_volume(SCHEMA), cluster.create_path()
    with cluster.client.open_replica(volume, directory) as replica:
        replica.sync()
        replica.download_volume()
    with lazypage.Client(relay.write_config(), timeout=1).open_replica(
        volume, directory
    ) as replica:
        _, error = capture_error(replica.execute, "INSERT INTO note VALUES ('mine')")
        assert error and error.is_queued, error
    cluster.client.execute_remote(volume, f"INSERT INTO {table} VALUES ('theirs')")
    with cluster.client.open_replica(volume, directory) as replica:
        refusals = [str(write.error) for write in replica.sync().conflicts]
    check_result(name, not refusals, refusals)
exit_with_status()
