"""Input: an imported SQLite file has a Latin-1 byte in a comment of one table's definition. A device inserts
a row into another table.
Expected: the feed lists that row, since the volume is a valid SQLite database (FD1, FD2, FD5).
0.4.0: every commit is `malformed` and lists nothing. The control has an ASCII comment.
A default with such a byte is listed with its stored bytes. A commit that would list such a name or
statement is not complete.
"""

import contextlib
import json
import sqlite3

from support import Cluster, check_result, exit_with_status, run_lazypage

cluster = Cluster()
for name, comment in (("control, ASCII", b"cafe"), ("Latin-1", b"caf\xe9")):
    path = cluster.create_path()
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.executescript("CREATE TABLE job(title); CREATE TABLE site(name /* cafe */)")
    path.write_bytes(path.read_bytes().replace(b"cafe", comment))
    cluster.client.import_file(path, path.name)
    replica = cluster.open_replica(path.name)
    assert replica.query("PRAGMA integrity_check").rows == [("ok",)]
    replica.execute("INSERT INTO job VALUES ('pump')")
    commit = json.loads(run_lazypage("feed", "read", path.name, "--since", 1, check=True).stdout)
    actual = {field: commit[field] for field in ("events", "is_complete", "changes")}
    check_result(name, commit["is_complete"] and len(commit["changes"]) == 1, actual)

with contextlib.closing(sqlite3.connect(path := cluster.create_path())) as connection:
    connection.executescript("""
        CREATE TABLE site(id); INSERT INTO site VALUES (1);
        ALTER TABLE site ADD kind DEFAULT 'cafe';
        CREATE TABLE price(cafe); CREATE TABLE cafe(id); CREATE TABLE job(title);
        CREATE TRIGGER copy_job AFTER INSERT ON job BEGIN INSERT INTO cafe VALUES (1); END""")
path.write_bytes(path.read_bytes().replace(b"cafe", b"caf\xe9"))
cluster.client.import_file(path, "names")
for sql in ("DELETE FROM site", "INSERT INTO price VALUES (1)", "INSERT INTO job VALUES (1)"):
    cluster.open_replica("names").execute(sql, mode="strict")
imported, default, column, table = cluster.client.open_feed("names", 0).read_commits()
kinds = [change.old["kind"] for change in default.changes]
check_result("a default", kinds == [b"caf\xe9"], default)
for name, commit in ("a statement", imported), ("a column's name", column), ("a table's", table):
    check_result(name, not commit.is_complete, commit)
exit_with_status()
