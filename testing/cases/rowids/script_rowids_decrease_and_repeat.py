"""Input: one replica runs `script` writes that each insert 1,000 readings into an AUTOINCREMENT table,
and then one row into another table. Later it deletes all readings and inserts another batch.
Expected: the replica's rowids increase from write to write, so none is assigned twice (W17).
bb9feb3: a later write gets lower rowids than an earlier one, and the rowids of the deleted readings are
assigned again despite AUTOINCREMENT.
"""

from support import Cluster, build_series, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE reading(id INTEGER PRIMARY KEY AUTOINCREMENT, batch);
    CREATE TABLE upload(batch);"""


def insert_batch(replica, volume, batch, row_count, suffix):
    """Returns the committed rowids of the batch."""
    sql = f"{build_series(row_count)} INSERT INTO reading(batch) SELECT {batch} FROM series{suffix}"
    replica.execute(sql, mode="script")
    rows = cluster.read_committed_rows(volume, f"SELECT id FROM reading WHERE batch = {batch}")
    return {rowid for (rowid,) in rows}


cluster = Cluster()
for name, suffix in (("control, one table", ""), ("two tables", "; INSERT INTO upload VALUES (1)")):
    volume = cluster.create_volume(SETUP_SQL)
    replica = cluster.open_replica(volume)
    first_ids = insert_batch(replica, volume, 1, 1000, suffix)
    second_ids = insert_batch(replica, volume, 2, 1, suffix)
    higher_count = sum(rowid > min(second_ids) for rowid in first_ids)
    check_result(
        f"{name}: rowids increase", not higher_count, f"{higher_count} earlier ones are higher"
    )
    replica.execute("DELETE FROM reading", mode="script")
    reused_ids = first_ids & insert_batch(replica, volume, 3, 1000, suffix)
    check_result(f"{name}: rowids are not reused", not reused_ids, f"{len(reused_ids)} are reused")
exit_with_status()
