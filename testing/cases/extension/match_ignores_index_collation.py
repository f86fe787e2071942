"""Input: an offline COMMIT of the extension updates `WHERE email = 'a@x'`. The column is NOCASE,
and its unique index BINARY. Another device inserts 'A@x', which matches too.
Expected (K368, P8.1, docs/reference/sqlite-extension.md): the changed result of the WHERE clause is listed.
Fault: no row is listed, so the documented recovery commits, and the new row is not updated.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import run_offline_race

cluster = Cluster()
for name, kind, column_sql in (
    ("control: plain index", "", "email TEXT COLLATE NOCASE"),
    ("unique index", "UNIQUE", "email TEXT COLLATE NOCASE"),
    ("quoted names", "UNIQUE", '-- a, (b\n"Email" CHAR(9, 1) CHECK (1) collate /* c */ [NoCase]'),
):
    conflicts, rows = run_offline_race(
        cluster,
        "UPDATE account SET is_locked = 1 WHERE email = 'a@x'",
        ["INSERT INTO account VALUES (51, 'A@x', 0)"],
        "SELECT email, is_locked FROM account",
        f"""CREATE TABLE account(id INTEGER PRIMARY KEY, {column_sql}, is_locked);
        CREATE {kind} INDEX account_by_email ON account(email COLLATE BINARY);
        INSERT INTO account VALUES (50, 'a@x', 0);""",
    )
    check_result(name, conflicts, f"{len(conflicts)} conflicts, committed {rows}")
exit_with_status()
