"""Input: a column is COLLATE NOCASE, and the primary key on it is COLLATE BINARY, so 'ab' and 'AB'
are two rows. Offline, an extension connection updates one. Another device commits an unrelated row.
Expected: (C33, P9.1) the documented recovery commits the one row change.
bb9feb3: the derived UPDATE compares the key with the column's collation. Both rows are overwritten,
and no conflict row is listed.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL, run_offline_race

cluster = Cluster()
for name, collation in (("control: equal collations", "BINARY"), ("NOCASE column", "NOCASE")):
    setup_sql = f"""{JOBS_SQL}
        CREATE TABLE part(code TEXT COLLATE {collation}, stock, PRIMARY KEY(code COLLATE BINARY));
        INSERT INTO part VALUES ('ab', 1), ('AB', 1);"""
    conflicts, rows = run_offline_race(
        cluster,
        "UPDATE part SET stock = 50 WHERE code = 'ab' COLLATE BINARY",
        ["UPDATE job SET status = 'done'"],
        "SELECT * FROM part ORDER BY rowid",
        setup_sql,
    )
    check_result(name, rows == [("ab", 50), ("AB", 1)], f"{len(conflicts)} conflicts, {rows}")
exit_with_status()
