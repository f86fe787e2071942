"""Input: two devices insert the part A7. The tablet reads the bins of its own part before it learns of the refusal, and
edits that part with the token of this read. In the control, the result has no column `name`.
Expected (W14, K296): the tablet has never read the other device's part, so the edit does not change it.
Fault: `bin.name` differs from the refused `part.name`, which counts as having read the committed part.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE part(code TEXT PRIMARY KEY, name, stock);
    CREATE TABLE bin(code, name);
    CREATE TABLE note(body);
    INSERT INTO bin VALUES ('A7', 'top shelf');"""
EDIT_SQL = "UPDATE part SET stock = 0 WHERE code = 'A7'"

cluster = Cluster("--shards", 1)
for name, columns in (("control: another column name", "code, name AS label"), ("equal", "*")):
    volume = cluster.create_volume(SETUP_SQL)
    tablet = cluster.open_resident_replica(volume)
    tablet.queue_script("INSERT INTO part VALUES ('A7', 'seal', 5)")
    screen = tablet.query(f"SELECT {columns} FROM bin WHERE code IN (SELECT code FROM part)")
    cluster.client.execute_remote(volume, "INSERT INTO part VALUES ('A7', 'valve', 2)")
    tablet.execute("INSERT INTO note VALUES ('unrelated')", mode="checked")
    _, error = capture_error(tablet.execute, EDIT_SQL, mode="checked", based_on=screen.read_token)
    rows = cluster.read_committed_rows(volume, "SELECT name, stock FROM part")
    check_result(name, error and rows == [("valve", 2)], (rows, error))
exit_with_status()
