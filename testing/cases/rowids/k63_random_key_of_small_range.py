"""K63.
Input: a queued `script` write gives two rows the keys 100 and 101 in a random order. Another device
changes which rows it selects. The first one updates a row by the key that it was shown.
Expected: the UPDATE changes no other row (W15).
Fault: a run with another seed stores both keys too, so they do not count as random.
"""

from support import Cluster, exit_with_status
from support.random_keys import INSERT_SQL, check_update_by_key

KEY_SQL = "10 * 10 + (row_number() OVER () + (SELECT random() & 1)) % 2"

check_update_by_key(Cluster("--shards", 1), "a permutation", "task", INSERT_SQL.format(KEY_SQL))
exit_with_status()
