"""Input: offline, in the default mode, a device loads many rows with `executemany`, or deletes or
updates all rows of a large table. It then inserts one row into that table, and syncs. No other device
writes.
Expected: a write that was accepted as queued commits, at the latest after a retry and a force.
Otherwise its own call fails, while the application still has the data and can split the write.
270b0c88: the UPDATE is queued and shown. The server refuses it and its force for more than 16,384 changed
pages, and the later insert is blocked.
"""

import lazypage
from support import (
    Cluster,
    build_series,
    capture_error,
    check_result,
    exit_with_status,
    upload_outbox,
)
from support.resources import measure_duration

QUERY = "SELECT count(*), total(amount) FROM price"
INSERT = "INSERT INTO price(code, amount, label) VALUES (?, ?, ?)"
cluster = Cluster()


def load_rows(connection, row_count):
    connection.executemany(
        INSERT,
        (
            (f"new {n * 7919 % row_count}", n, f"valve {n} for pump {n % 997}")
            for n in range(row_count)
        ),
    )


for name, row_count, run_write in (
    ("control: executemany of 1,000 rows", 1, lambda connection: load_rows(connection, 1_000)),
    ("executemany of 50,000 rows", 1, lambda connection: load_rows(connection, 50_000)),
    ("DELETE of 300,000 rows", 300_000, lambda connection: connection.execute("DELETE FROM price")),
    (
        "UPDATE of 300,000 rows",
        300_000,
        lambda connection: connection.execute("UPDATE price SET amount = amount + 1"),
    ),
):
    volume = cluster.create_volume(
        f"""CREATE TABLE price(id INTEGER PRIMARY KEY, code TEXT UNIQUE, amount INT, label TEXT);
        {build_series(row_count)} INSERT INTO price SELECT n, 'old ' || n, n, hex(randomblob(110)) FROM series"""
    )
    replica = cluster.open_resident_replica(volume)
    replica.set_offline(True)
    connection = lazypage.Connection(replica)
    with measure_duration() as duration:
        _, error = capture_error(lambda: (run_write(connection), connection.commit()))
    if error:
        check_result(name, not error.is_queued, f"refused on the device: {error}")
        continue
    with connection:
        connection.execute(INSERT, ("later", 1, "a later edit"))
    expected_rows = replica.query(QUERY).rows
    refusals = upload_outbox(replica)
    for resubmit_write in (replica.retry_write, replica.force_write):
        if refusals:
            resubmit_write(replica.list_outbox()[0].transaction_id)
            refusals = upload_outbox(replica)
    rows = cluster.read_exported_rows(volume, QUERY)
    check_result(
        name,
        rows == expected_rows,
        f"queued in {duration}; shown {expected_rows}, committed {rows}; {refusals}",
    )
    replica.close()
exit_with_status()
