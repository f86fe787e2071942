"""Input: offline, a write's trigger lacks a page, and would insert into an AUTOINCREMENT table.
Expected: (L1, L4) a view of `sqlite_sequence` shows the row that commits, or gets `NotResident`.
Fault: it shows the older row.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

QUERY = "SELECT * FROM counter"

cluster = Cluster()
volume = cluster.create_volume(
    """CREATE TABLE job(status); INSERT INTO job VALUES ('open');
    CREATE TABLE setting(number); INSERT INTO setting VALUES (1500);
    CREATE TABLE invoice(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO invoice VALUES (1);
    CREATE VIEW counter AS SELECT * FROM sqlite_sequence;
    CREATE TRIGGER add_invoice AFTER UPDATE ON job BEGIN
        INSERT INTO invoice SELECT number FROM setting;
    END"""
)
with cluster.open_replica(volume) as replica:
    replica.query("SELECT * FROM job")
    assert replica.query(QUERY).rows == [("invoice", 1)]
    replica.set_offline(True)
    replica.execute("UPDATE job SET status = 'done'", mode="script")
    result, error = capture_error(replica.query, QUERY)
    assert not upload_outbox(replica)
committed = cluster.read_committed_rows(volume, QUERY)
shown = error.kind if error else result.rows
check_result("the view is current", shown in (committed, "NotResident"), f"{shown=}, {committed=}")
exit_with_status()
