"""Input: a DB-API connection with `detect_types` runs `INSERT ... RETURNING` as its own transaction. The returned
column has a registered converter. The controls use `strict` and `checked` mode.
Expected (PY6): the converter is applied, as in `sqlite3`.
Fault: in `script` mode, the cursor returns the stored value, because the result has no declared types.
"""

import sqlite3

import lazypage
from support import MODES, Cluster, check_result, exit_with_status

sqlite3.register_converter("CENTS", lambda content: int(content) / 100)
cluster = Cluster()
volume = cluster.create_volume("CREATE TABLE part(price CENTS)")
for mode in MODES:
    connection = lazypage.connect(
        volume,
        cluster.create_path(),
        mode=mode,
        isolation_level=None,
        detect_types=sqlite3.PARSE_DECLTYPES,
    )
    rows = connection.execute("INSERT INTO part VALUES (1250) RETURNING price").fetchall()
    check_result(mode if mode == "script" else f"control: {mode}", rows == [(12.5,)], rows)
exit_with_status()
