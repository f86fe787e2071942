"""K435. Input: an insert-only token inserts a row with a conflict clause. A trigger copies that row's
key into an audit table, which already has it.
Expected: the write fails, as it does without the clause. With an unused key, it commits.
Fault: OR REPLACE overwrites the audit row, and OR IGNORE commits without one.
"""

import itertools

from support import Cluster, capture_error, check_result, exit_with_status
from support.sql import create_client

SETUP_SQL = """CREATE TABLE note(name, body);
    CREATE TABLE audit(name PRIMARY KEY, body); INSERT INTO audit VALUES (1, 'original');
    CREATE TRIGGER log AFTER INSERT ON note BEGIN INSERT INTO audit VALUES (new.name, new.body); END;"""
GUARD_SQL = """CREATE TRIGGER guard BEFORE INSERT ON audit
    BEGIN SELECT RAISE(ABORT, 'duplicate') FROM audit WHERE name = new.name; END"""

cluster = Cluster("--shards", 1)
for guard_sql, clause in itertools.product([GUARD_SQL, ""], ["", "OR REPLACE", "OR IGNORE"]):
    volume = cluster.create_volume(SETUP_SQL + guard_sql)
    device = cluster.open_replica(volume, create_client(volume, "submit", "--allow-insert", "note"))
    capture_error(device.execute, f"INSERT {clause} INTO note VALUES (1, 'new')", mode="script")
    rows = cluster.read_committed_rows(volume, "SELECT * FROM audit UNION ALL SELECT * FROM note")
    prefix = "control: " if guard_sql or not clause else ""
    check_result(f"{prefix}INSERT {clause}", rows == [(1, "original")], rows)
    device = cluster.open_replica(volume, create_client(volume, "submit", "--allow-insert", "note"))
    device.execute(f"INSERT {clause} INTO note VALUES (2, 'new')", mode="script")
    rows = cluster.read_committed_rows(
        volume, "SELECT name FROM audit UNION ALL SELECT name FROM note"
    )
    check_result(
        f"control: INSERT {clause} of an unused key", sorted(rows) == [(1,), (2,), (2,)], rows
    )
exit_with_status()
