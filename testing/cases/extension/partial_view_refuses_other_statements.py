"""Input: after an offline write on a volume with `auto_vacuum`, statements that examine none of its
pages: a column named `dbstat`, and a check of an attached file.
Expected: (L6, K406) they succeed.
Fault: they fail.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import call_function, open_offline_extension

SETUP_SQL = """PRAGMA auto_vacuum = {}; CREATE TABLE note(body);
    CREATE TABLE setting(auto_vacuum, dbstat); INSERT INTO setting VALUES (1, 2), (3, 4)"""
WRITE_SQL = "INSERT INTO note VALUES ('a')"


def check_statement(sql: str) -> None:
    _, error = capture_error(lambda: connection.execute(sql).fetchall())
    check_result(f"{prefix}{sql}", not error, error)


cluster = Cluster()
for prefix, auto_vacuum in (("control: ", 0), ("", 1)):
    volume = cluster.create_volume(SETUP_SQL.format(auto_vacuum))
    connection = open_offline_extension(cluster, volume)
    connection.execute("ATTACH ? AS other", (f"file:{cluster.create_path()}?vfs=unix",))
    connection.execute("CREATE TABLE other.log(body)")
    call_function(connection, "lazypage_submit(?)", WRITE_SQL)
    check_statement("SELECT dbstat FROM setting")
    cursor = connection.execute("SELECT * FROM setting")
    check_statement("PRAGMA other.quick_check")
    check_statement("INSERT INTO log VALUES (1)")
    cursor.close()
exit_with_status()
