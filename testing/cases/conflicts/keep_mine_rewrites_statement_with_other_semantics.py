"""Input: both devices assign `stock` of one row, and the first keeps mine. (a) The key's collation
differs from its column's. (b) The statement has OR ABORT, the table has ON CONFLICT IGNORE, and the
other device has taken the new unique value.
Expected: (W20, P7.2) only the matched row changes. The edit commits, or stays in the outbox.
bb9feb3: the rewritten statement (a) overwrites two rows; (b) lacks OR ABORT, so SQLite ignores it,
and the edit leaves the outbox as committed.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

cluster = Cluster()


def check_resolution(name: str, columns: str, sql: str, expected_rows: list | None) -> None:
    """`expected_rows` is None if the write must stay refused."""
    volume = cluster.create_volume(
        f"CREATE TABLE part({columns}); INSERT INTO part VALUES ('ab', 1), ('AB', 1)"
    )
    replica = cluster.open_resident_replica(volume)
    replica.set_offline(True)
    replica.execute(sql)
    with cluster.open_replica(volume) as office:
        office.execute("UPDATE part SET stock = 5 WHERE rowid = 2")
        office.execute("INSERT INTO part VALUES ('c', 9)")
    upload_outbox(replica)
    for conflict in replica.list_conflicts():
        capture_error(replica.resolve_conflict, conflict, "mine")
    refusals = upload_outbox(replica)
    rows = cluster.read_committed_rows(volume, "SELECT stock FROM part ORDER BY rowid")
    is_correct = rows == expected_rows if expected_rows else refusals
    check_result(name, is_correct, f"{len(refusals)} refused writes, committed {rows}")


for name, collation in (("control: equal collations", "BINARY"), ("NOCASE column", "NOCASE")):
    columns = f"code TEXT COLLATE {collation}, stock, PRIMARY KEY(code COLLATE BINARY)"
    sql = "UPDATE part SET stock = 10 WHERE rowid = 2"
    check_resolution(name, columns, sql, [(1,), (10,), (9,)])
for name, clause in (("control: no conflict clause", ""), ("IGNORE", "ON CONFLICT IGNORE")):
    sql = "UPDATE OR ABORT part SET code = 'c', stock = 10 WHERE rowid = 2"
    check_resolution(name, f"code TEXT UNIQUE {clause}, stock", sql, None)
exit_with_status()
