"""Input: queued writes change a row's key, replace it or insert its key again. Another device
edits, deletes or replaces that row.
Expected: (W20) a choice applies to the listed row only, and equally in both modes.
Fault: (K355, K384, K385) `theirs` drops other changes or restores a deleted row, or `mine` never
commits.
"""

from support import Cluster, check_result, exit_with_status
from support.resolution import resolve_race

SETUP_SQL = "CREATE TABLE t(id INTEGER PRIMARY KEY, a, b); INSERT INTO t VALUES (1, 0, 0)"
EDIT_SQL, RIVAL_EDIT_SQL = "UPDATE t SET a = 2 WHERE id = 1", "UPDATE t SET a = 9"
RENAME_SQL, DELETE_SQL = "UPDATE t SET id = 3 WHERE id = 1", "DELETE FROM t WHERE id = 1"
INSERT_SQL, REPLACE_SQL = "INSERT INTO t VALUES (1, 5, 5)", "REPLACE INTO t VALUES (1, 5, 5)"
RIVAL_REPLACE_SQL = "REPLACE INTO t VALUES (1, 9, 0)"
RIVAL_REUSE_SQL = "DELETE FROM t; INSERT INTO t(a, b) VALUES (9, 0)"
REUSE_SQL = f"{EDIT_SQL}; {RENAME_SQL}; {INSERT_SQL}; {EDIT_SQL}"
RETURN_SQL = f"{EDIT_SQL}; {RENAME_SQL}; UPDATE t SET id = 1; UPDATE t SET a = 4, b = 4"
NEW_ROW_SQL = "INSERT INTO t VALUES (2, 5, 5)"

cluster = Cluster()
for name, edits, rival_sql, choice, expected in [
    ("control", [EDIT_SQL], RIVAL_EDIT_SQL, "mine", [(1, 2, 0)]),
    ("control: former key again", [RETURN_SQL], RIVAL_EDIT_SQL, "theirs", [(1, 9, 4)]),
    ("edit of a new row", [REUSE_SQL], RIVAL_EDIT_SQL, "theirs", [(1, 2, 5), (3, 9, 0)]),
    ("edit of a new row", [REUSE_SQL], RIVAL_EDIT_SQL, "mine", [(1, 2, 5), (3, 2, 0)]),
    ("key of a deleted row", [f"{RENAME_SQL}; {INSERT_SQL}"], DELETE_SQL, "theirs", [(1, 5, 5)]),
    ("deleted row", [EDIT_SQL, REPLACE_SQL, EDIT_SQL], DELETE_SQL, "theirs", []),
    ("deleted row", [EDIT_SQL, REPLACE_SQL, EDIT_SQL], DELETE_SQL, "mine", [(1, 2, 5)]),
    ("edited row", [REPLACE_SQL], RIVAL_EDIT_SQL, "theirs", [(1, 9, 5)]),
    ("replaced row", [REPLACE_SQL], RIVAL_REUSE_SQL, "theirs", [(1, 9, 0)]),
    ("replaced row", [REPLACE_SQL], RIVAL_REUSE_SQL, "mine", [(1, 5, 5)]),
    ("rewritten row", [REPLACE_SQL], RIVAL_REPLACE_SQL, "theirs", [(1, 9, 5)]),
    ("rewritten row", [REPLACE_SQL], RIVAL_REPLACE_SQL, "mine", [(1, 5, 5)]),
    ("equal keys", [NEW_ROW_SQL], NEW_ROW_SQL.replace("5", "9"), "mine", [(1, 0, 0), (2, 5, 5)]),
]:
    for mode in ("checked", "strict"):
        volume = resolve_race(cluster, SETUP_SQL, edits, rival_sql, choice, mode)
        rows = cluster.read_committed_rows(volume, "SELECT * FROM t ORDER BY id")
        check_result(f"{name}, {choice}, {mode}", rows == expected, rows)
exit_with_status()
