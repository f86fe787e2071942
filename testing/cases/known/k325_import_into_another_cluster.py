"""K325: a write from before the first sync commits, and its volume's export is imported into another
cluster without `--restore`. A backup of the replica syncs there.

Expected: the write is not applied again.
"""

import shutil

from support import Cluster, check_result, exit_with_status

cluster = Cluster("--shards", 1)
volume = cluster.create_volume("CREATE TABLE payment AS SELECT 0 AS amount")
with cluster.client.open_replica(volume, directory := cluster.create_path()) as replica:
    replica.queue_script("UPDATE payment SET amount = amount + 5", mode="script")
backup = shutil.copytree(directory, cluster.create_path())
with cluster.client.open_replica(volume, directory) as replica:
    assert len(replica.sync().committed) == 1
cluster.client.export_file(volume, path := cluster.create_path())

# In this history another device has run the same SQL, so the backup's write must commit after an import.
template = cluster.create_volume("CREATE TABLE payment AS SELECT 0 AS amount")
cluster.open_replica(template).execute("UPDATE payment SET amount = amount + 5", mode="script")
cluster.client.export_file(template, template_path := cluster.create_path())
is_equal = path.read_bytes() == template_path.read_bytes()
check_result("control: an export without the write has the same bytes", is_equal, is_equal)

other_cluster = Cluster("--shards", 1)
other_cluster.client.import_file(path, volume)
with other_cluster.client.open_replica(volume, backup) as replica:
    replica.sync()
rows = other_cluster.read_committed_rows(volume, "SELECT amount FROM payment")
check_result("the write is applied once", rows == [(5,)], rows)
exit_with_status()
