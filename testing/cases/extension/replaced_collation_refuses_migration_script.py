"""Input: an application replaces NOCASE, which its schema does not use. It runs migrations and `EXPLAIN QUERY PLAN`
through the script functions of the extension. In the control, it replaces nothing.
Expected (E13, sqlite-extension.md "Scripts"): they succeed, since none uses the replaced collation.
Fault: the check of K510 runs EXPLAIN for each statement on the schema from before the script, and returns its error,
such as "no such table".
"""

import contextlib

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

CALLS = [
    ("submit", "CREATE TABLE note(text); INSERT INTO note VALUES (1)"),
    ("submit", "ALTER TABLE job ADD COLUMN priority; UPDATE job SET priority = 1"),
    ("run_transaction", "DROP TABLE draft; CREATE TABLE draft(title, text)"),
    ("query", "EXPLAIN QUERY PLAN SELECT * FROM job WHERE status = 'a' COLLATE RTRIM"),
]

cluster = Cluster("--shards", 1)


def compare_folded_texts(left: str, right: str) -> int:
    left, right = left.casefold(), right.casefold()
    return (left > right) - (left < right)


for prefix, is_replaced in (("control: ", False), ("", True)):
    volume = cluster.create_volume("CREATE TABLE job(status); CREATE TABLE draft(text)")
    with contextlib.closing(connect_extension(volume, cluster.create_path())) as connection:
        if is_replaced:
            connection.create_collation("NOCASE", compare_folded_texts)
        for function, sql in CALLS:
            _, error = capture_error(connection.execute, f"SELECT lazypage_{function}(?)", (sql,))
            check_result(f"{prefix}{sql}", error is None, error)
exit_with_status()
