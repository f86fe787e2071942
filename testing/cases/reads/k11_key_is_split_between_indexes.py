"""K11.
Input: a device has read a table's two single-column indexes, but neither its rows nor its unique index
on both columns. Offline, it inserts a new pair or an existing one, and reads both indexes.
Expected: (P9) a query that reads both columns of the other row fails. A query that reads one column
returns the snapshot's rows and the queued row, whether or not the server then refuses the write.
Fault: the query of both indexes shows two rows with one pair.
"""

from support import (
    Cluster,
    build_series,
    capture_error,
    check_result,
    connect_extension,
    exit_with_status,
    upload_outbox,
)
from support.connectors import call_function

# The two volumes differ only in the tag of one row of job 7.
SETUP_SQL = """CREATE TABLE link(id INTEGER PRIMARY KEY, job INT, tag INT, UNIQUE(job, tag));
    CREATE INDEX link_by_job ON link(job);
    CREATE INDEX link_by_tag ON link(tag);
    {series} INSERT INTO link SELECT n, n / 100, n % 100 FROM series;
    UPDATE link SET tag = {tag} WHERE id = 703"""
INSERT_SQL = "INSERT INTO link(job, tag) VALUES (7, 3)"
COUNT_QUERY = "SELECT count(*) FROM link INDEXED BY link_by_job WHERE job = 7"
PAIR_QUERY = """SELECT count(*) FROM (SELECT id FROM link INDEXED BY link_by_job WHERE job = 7
    INTERSECT SELECT id FROM link INDEXED BY link_by_tag WHERE tag = 3)"""

cluster = Cluster("--shards", 1)
for name, tag, is_duplicate in (("new pair", 1000, False), ("existing pair", 3, True)):
    volume = cluster.create_volume(SETUP_SQL.format(series=build_series(20000), tag=tag))

    connection = connect_extension(volume, cluster.create_path())
    connection.execute(PAIR_QUERY).fetchall()
    call_function(connection, "lazypage_set_offline(1)")
    call_function(connection, "lazypage_submit(?)", INSERT_SQL)
    cursor, error = capture_error(connection.execute, PAIR_QUERY)
    actual = error or cursor.fetchall()
    check_result(f"extension: {name}", bool(error) if is_duplicate else actual == [(1,)], actual)

    device = cluster.open_replica(volume)
    device.query(PAIR_QUERY)
    device.set_offline(True)
    device.execute(INSERT_SQL)
    result, error = capture_error(device.query, PAIR_QUERY)
    actual = error or result.rows
    check_result(name, "NotResident" in repr(error) if is_duplicate else actual == [(1,)], actual)
    result = device.query(COUNT_QUERY)
    counts = (result.rows[0][0], result.assumed_write_count, len(upload_outbox(device)))
    check_result(f"{name}: one column", counts == (101, 1, int(is_duplicate)), counts)
    connection.close()
exit_with_status()
