"""Input: the application replaces RTRIM by a version that also ignores a trailing ideographic space. In
the control, it ignores a trailing tab. A UNIQUE column uses it. `lazypage_submit` inserts a duplicate.
Expected (E13): the write fails.
Fault (K510): the replacement orders all sample texts like the built-in one, so the write commits.
"""

from functools import partial

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

cluster = Cluster("--shards", 1)


def compare_texts(space: str, left: str, right: str) -> int:
    left, right = (text.rstrip(f" {space}") for text in (left, right))
    return (left > right) - (left < right)


for name, space in (("control: a tab", "\t"), ("an ideographic space", "\u3000")):
    volume = cluster.create_volume(
        "CREATE TABLE tag(name COLLATE RTRIM UNIQUE); INSERT INTO tag VALUES ('a')"
    )
    connection = connect_extension(volume, cluster.create_path())
    connection.create_collation("RTRIM", partial(compare_texts, space))
    sql = f"INSERT INTO tag VALUES ('a{space}')"
    _, error = capture_error(connection.execute, "SELECT lazypage_submit(?)", (sql,))
    rows = cluster.client.query_remote(volume, "SELECT name FROM tag").rows
    check_result(name, rows == [("a",)], (error, rows))
exit_with_status()
