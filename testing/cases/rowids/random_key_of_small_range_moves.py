"""K63.
Input: a queued `script` write gives each row one of few random keys. Another device changes which rows
it selects. The first one updates a row by the key that it was shown. Each run has a new seed.
Expected: the UPDATE changes no other row (W15). After an unrelated change, it commits.
Fault: a run with another seed has stored that key too, and the UPDATE changes the valve.
"""

from support import Cluster, exit_with_status
from support.random_keys import check_update_by_key

# The write selects one row, so that no second row can draw the same key.
CONDITION = "id = (SELECT min(id) FROM template WHERE is_active)"
WRITES = {
    "task": f"INSERT INTO task(key, name) SELECT {{}}, name FROM template WHERE {CONDITION}",
    "template": f"UPDATE template SET key = {{}} WHERE {CONDITION}",
}
KEYS = [
    *(f"100 + abs(random()) % {modulus}" for modulus in (2, 3, 4)),
    *(f"'key ' || (random() >> {shift} & 1)" for shift in (0, 17, 63)),
    "iif(random() < 0, 'left', 'right')",
    "substr(hex(randomblob(1)), 1, 1)",
]

cluster = Cluster("--shards", 1)
for key_sql in KEYS:
    for table, sql in WRITES.items():
        check_update_by_key(cluster, f"{table}: {key_sql}", table, sql.format(key_sql))
exit_with_status()
