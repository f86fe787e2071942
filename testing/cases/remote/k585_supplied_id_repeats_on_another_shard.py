"""Input: a tenant's volume is a fork of a template, so it is on the template's shard. A write with a
supplied id commits on it. The volume is exported and deleted. Its name then gets the import of that file,
or a fork of such an import. Some names put that volume on another shard. The request is repeated.
Expected (P2, K585): the write is applied once, and a write with a new id commits. On a new fork of the
template, which lacks the write, the repetition commits.
Fault: only the deleted volumes of the same shard were searched for the id.
"""

import uuid

from support import Cluster, check_result, exit_with_status
from support.http_api import HttpClient

TENANT_COUNT = 8
cluster = Cluster("--shards", 4)
client = cluster.client
template = cluster.create_volume("CREATE TABLE counter AS SELECT 0 AS value")


def increment_counter(volume: str, transaction_id: str) -> tuple[bool, int]:
    """Returns whether the request has succeeded, and the counter."""
    sql = "UPDATE counter SET value = value + 1"
    response = HttpClient().post_script(volume, "execute", sql, transaction_id=transaction_id)
    counter = client.query_remote(volume, "SELECT value FROM counter").rows[0][0]
    return response.status == 200, counter


for kind in ("import", "fork-of-import", "fork-of-template"):
    for volume in (f"{kind}-{index}" for index in range(TENANT_COUNT)):
        client.fork_volume(template, volume)
        transaction_id = str(uuid.uuid4())
        assert increment_counter(volume, transaction_id) == (True, 1)
        client.export_file(volume, path := cluster.create_path())
        client.delete_volume(volume)
        if kind == "import":
            client.import_file(path, volume)
        elif kind == "fork-of-import":
            client.import_file(path, f"{volume}-staging")
            client.fork_volume(f"{volume}-staging", volume)
        else:
            client.fork_volume(template, volume)
        actual = [increment_counter(volume, it) for it in (transaction_id, str(uuid.uuid4()))]
        check_result(volume, actual == [(kind == "fork-of-template", 1), (True, 2)], actual)
exit_with_status()
