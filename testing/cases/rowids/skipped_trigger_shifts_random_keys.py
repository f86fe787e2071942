"""Input: tables `part` and `audit` have random keys by default. The audit trigger of `part` needs a page that is
not resident. One offline device inserts three parts in one statement, reads the key of 'pipe', and sets that
row's quantity. Then it syncs. No other device writes.
Expected: `randomblob()` is equal on device and server, so both writes commit and 'pipe' gets the quantity (W15, L4).
The offline read may instead fail.
bb9feb3: on the server the trigger takes values from the statement's random sequence. In `script` mode, the key
that was shown for 'pipe' belongs to 'valve', which is updated. In `checked` mode, the insert is refused.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE part(id TEXT PRIMARY KEY DEFAULT (hex(randomblob(16))), name, quantity) WITHOUT ROWID;
    CREATE TABLE audit(id TEXT PRIMARY KEY DEFAULT (hex(randomblob(16))), entry) WITHOUT ROWID;
    CREATE TABLE office AS SELECT 'north' AS name;
    CREATE TRIGGER audit_part AFTER INSERT ON part BEGIN
        INSERT INTO audit(entry) SELECT name FROM office;
    END;"""

cluster = Cluster()
for name, is_resident in (
    ("control, all pages are resident", True),
    ("the trigger is skipped", False),
):
    for mode in ("script", "checked"):
        volume = cluster.create_volume(SETUP_SQL)
        device = (cluster.open_resident_replica if is_resident else cluster.open_replica)(volume)
        device.pin_query("parts", "SELECT * FROM part")
        device.set_offline(True)
        device.execute("INSERT INTO part(name) VALUES ('pump'), ('valve'), ('pipe')", mode=mode)
        shown, error = capture_error(device.query, "SELECT id FROM part WHERE name = 'pipe'")
        if shown:
            device.execute(
                "UPDATE part SET quantity = 5 WHERE id = ?", shown.rows[0], mode="checked"
            )
        refusals = [text[:120] for text in upload_outbox(device)]
        rows = cluster.read_committed_rows(volume, "SELECT name FROM part WHERE quantity = 5")
        is_correct = not refusals and rows == ([] if error else [("pipe",)])
        check_result(f"{name}, {mode}", is_correct, f"updated {rows}, refusals {refusals}")
exit_with_status()
