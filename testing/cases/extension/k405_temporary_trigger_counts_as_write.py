"""Input: after BEGIN IMMEDIATE, a connection without its own trace writes only a temporary
table with a trigger. Its snapshot is stale, or its token is read-only.
Expected: (K405) the transaction is a read of the volume, and commits.
Fault: it counts as a write of the volume, and is refused.
"""

import re

from support import (
    Cluster,
    capture_error,
    check_result,
    connect_extension,
    create_token,
    exit_with_status,
)
from support.connectors import JOBS_SQL

TRIGGER_SQL = """CREATE TABLE temp.search(title);
    CREATE TABLE temp.log(title PRIMARY KEY) WITHOUT ROWID;
    CREATE TRIGGER copy AFTER INSERT ON search BEGIN INSERT INTO log VALUES (new.title); END"""

cluster = Cluster()
for name, setup_sql in [
    ("control: plain table", "CREATE TABLE temp.search(title)"),
    ("trigger", TRIGGER_SQL),
]:
    for access in ("write", "read"):
        volume = cluster.create_volume(JOBS_SQL)
        config_text = (cluster.data_directory / "client.toml").read_text()
        config_text = re.sub(r"(?m)^token\w* = .*$", "", config_text)
        config_path = cluster.create_path()
        config_path.write_text(f'token = "{create_token(volume, access)}"\n{config_text}')
        connection = connect_extension(volume, cluster.create_path(), f"&config={config_path}")
        connection.executescript(setup_sql)
        if access == "write":
            with cluster.open_replica(volume) as other_replica:
                other_replica.execute("INSERT INTO note(body) VALUES ('a')")
        sql = "BEGIN IMMEDIATE; INSERT INTO search VALUES ('a b'); COMMIT"
        _, error = capture_error(connection.executescript, sql)
        check_result(f"{name}, {access} access", not error, error)
        connection.close()
exit_with_status()
