"""K63.
Input: a queued `script` write gives each row a key that it computes from a random number. Another
device changes which rows it selects. The first one updates a row by the key that it was shown.
Expected: the UPDATE changes no other row (W15). After an unrelated change, it commits.
Fault: the device does not recognize the key as random, and the UPDATE changes the valve.
"""

from support import Cluster, exit_with_status
from support.random_keys import INSERT_SQL, UPDATE_SQL, check_update_by_key

URL_PREFIX = "https://files.example.com/tenants/north-west/shared/attachments/tasks/"

cluster = Cluster("--shards", 1)
for name, key_sql in (
    ("hexadecimal digits", "hex(randomblob(16))"),
    ("a long prefix", f"'{URL_PREFIX}' || hex(randomblob(16))"),
    ("a remainder", "random() % 999999999989"),
    ("a real number", "random() / 7.0"),
):
    check_update_by_key(cluster, f"INSERT of {name}", "task", INSERT_SQL.format(key_sql))
    check_update_by_key(cluster, f"UPDATE to {name}", "template", UPDATE_SQL.format(key_sql))
exit_with_status()
