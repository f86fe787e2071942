"""Input: an HTTP write commits. Its volume is exported, purged and imported, and the request is repeated.
Expected (P2): the write is applied once, as it is if the volume is only deleted (control).
Fault (K585): the purge has erased the only record of its id, so it commits again.
"""

import uuid

from support import Cluster, check_result, exit_with_status, get_json
from support.http_api import HttpClient

INCREMENT_SQL = "UPDATE counter SET value = value + 1"
cluster = Cluster("--shards", 1)
for name, flags in (("control: a deleted volume", []), ("a purged volume", ["--purge"])):
    volume = cluster.create_volume("CREATE TABLE counter AS SELECT 0 AS value")
    transaction_id = str(uuid.uuid4())
    HttpClient().post_script(volume, "execute", INCREMENT_SQL, transaction_id=transaction_id)
    cluster.client.export_file(volume, path := cluster.create_path())
    get_json("volume", "delete", volume, *flags)
    get_json("import", "--restore", path, volume)
    HttpClient().post_script(volume, "execute", INCREMENT_SQL, transaction_id=transaction_id)
    rows = cluster.client.query_remote(volume, "SELECT value FROM counter").rows
    check_result(name, rows == [(1,)], rows)
exit_with_status()
