"""Input: each write mode and the extension delete and overwrite rows. Then a table of 100 MB, which
is above the limit of one write, is emptied or dropped.
Expected: (A3, K30) each write commits, and an export has no deleted value.
"""

import re
from collections.abc import Callable

from support import Cluster, build_series, check_result, connect_extension, exit_with_status
from support.sql import create_client

SETUP_SQL = f"""CREATE TABLE note(id INTEGER PRIMARY KEY, code UNIQUE, body);
    {build_series(3000)} INSERT INTO note SELECT n, printf('secret%06d', n),
        replace(hex(zeroblob(iif(n % 7, n % 20, 900))), '00', printf('secret%06d', n))
    FROM series ORDER BY n * 7919 % 3001;
    CREATE TABLE photo(body); {build_series(20)} INSERT INTO photo
    SELECT replace(hex(zeroblob(420000)), '00', 'secret999999') FROM series"""
WRITES = [
    "DELETE FROM note WHERE id % 3 = 1",
    "UPDATE note SET code = id, body = 'short' WHERE id % 3 = 2",
]


def open_writer(volume: str, mode: str) -> Callable[[str], object]:
    if mode == "extension":
        connection = connect_extension(volume, cluster.create_path())
        connection.execute("PRAGMA secure_delete = OFF")
        return lambda sql: connection.executescript(sql)
    replica = cluster.open_replica(volume)
    return lambda sql: replica.execute(sql, mode=mode)


cluster = Cluster("--shards", 1)
for mode, large_write in [
    ("script", "DELETE FROM photo"),
    ("checked", "DROP TABLE photo"),
    ("strict", "DROP TABLE photo"),
    ("extension", "DELETE FROM photo"),
]:
    volume = cluster.create_volume(SETUP_SQL)
    run_write = open_writer(volume, mode)
    for sql in [*WRITES, large_write]:
        run_write(sql)
    create_client(volume, "read").export_file(volume, path := cluster.create_path())
    ids = {int(text) for text in set(re.findall(rb"secret(\d{6})", path.read_bytes()))}
    path.unlink()
    expected_ids = set(range(3, 3001, 3))
    check_result(mode, ids == expected_ids, f"{len(ids - expected_ids)} deleted values remain")
exit_with_status()
