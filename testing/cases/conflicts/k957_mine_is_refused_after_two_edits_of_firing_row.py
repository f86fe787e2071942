"""Input: an UPDATE trigger copies an item's label to its job. A device renames the item and edits a note, which conflicts. It then
commits another amount for that item, or for another item in the control, and resolves the conflict.
Expected (resolve-conflicts.md): mine commits the older write. With one item, both orders of the writes give the job the new label.
Fault: mine and theirs both fail with `InvalidArgument`, whose message advises to keep theirs.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE note(body);
    CREATE TABLE job(id INTEGER PRIMARY KEY, last_label);
    CREATE TABLE item(id INTEGER PRIMARY KEY, job_id, amount, label);
    INSERT INTO note VALUES ('first');
    INSERT INTO job VALUES (1, NULL);
    INSERT INTO item VALUES (1, 1, 5, 'pump'), (2, 1, 7, 'seal');
    CREATE TRIGGER copy_label AFTER UPDATE ON item
    BEGIN UPDATE job SET last_label = new.label WHERE id = new.job_id; END;"""
OLDER_SQL = "UPDATE note SET body = 'device'; UPDATE item SET label = 'valve' WHERE id = 1"
SCENARIOS = [("control: another item", 2, "seal"), ("the same item", 1, "valve")]

cluster = Cluster("--shards", 1)
for name, item_id, expected_label in SCENARIOS:
    volume = cluster.create_volume(SETUP_SQL)
    with cluster.open_resident_replica(volume) as device:
        device.queue_script(OLDER_SQL, mode="checked")
        cluster.client.execute_remote(volume, "UPDATE note SET body = 'office'")
        device.sync()
        device.list_outbox()
        device.execute("UPDATE item SET amount = 4 WHERE id = ?", [item_id], mode="checked")
        device.sync()
        _, error = capture_error(device.resolve_conflict, device.list_conflicts()[0], "mine")
        device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT body, last_label FROM note, job")
    check_result(name, rows == [("device", expected_label)], (rows, error))
exit_with_status()
