"""Input: an offline extension connection calls `serialize` in an older SQLite. After the extension
has read every page, the cache loses them. Zeroing its file stands for an eviction above 256 MiB.
Expected: (B3, K223) an error, or the snapshot's bytes. Later reads show later commits.
Fault: it succeeds, with zeros for those pages.
"""

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status
from support.connectors import call_function

SETUP_SQL = """CREATE TABLE photo(name, content);
    INSERT INTO photo VALUES ('roof', printf('%.60000c', 'x'))"""


def check_serialization(name: str, opening_sql: str, has_own_trace: bool) -> None:
    volume, directory = cluster.create_volume(SETUP_SQL), cluster.create_path()
    connection = connect_extension(volume, directory)
    if has_own_trace:
        connection.set_trace_callback(len)
    connection.executescript(opening_sql)
    connection.serialize()
    connection.execute("UPDATE photo SET name = 'wall'")
    connection.commit()
    connection.execute("PRAGMA shrink_memory")
    assert connection.execute("SELECT name FROM photo").fetchall() == [("wall",)]
    call_function(connection, "lazypage_set_offline(1)")
    connection.executescript(opening_sql)
    call_count, last_call_count = 0, None

    def clear_cache_at_last_call() -> None:
        nonlocal call_count
        call_count += 1
        if call_count == last_call_count:
            path = directory / "pages"
            path.write_bytes(bytes(path.stat().st_size))

    # The last call is at the end of the pragma that precedes the copy.
    connection.set_progress_handler(clear_cache_at_last_call, 1)
    connection.execute("PRAGMA shrink_memory")
    call_count = 0
    expected_content = connection.serialize()
    serialization_call_count = call_count
    connection.execute("PRAGMA shrink_memory")
    call_count, last_call_count = 0, serialization_call_count
    content, error = capture_error(connection.serialize)
    assert call_count == last_call_count > 0, error
    check_result(name, error or content == expected_content, error or content.count(b"x"))


cluster = Cluster()
check_serialization("no transaction", "SELECT name FROM photo", False)
check_serialization("open transaction", "BEGIN; SELECT name FROM photo", False)
check_serialization("own trace", "BEGIN; SELECT name FROM photo", True)
exit_with_status()
