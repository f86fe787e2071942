"""Input: a device queues the copy of a draft into a report, which the servers refuse. After that sync, the device
deletes the draft, and forces the copy. In the control, it queues the DELETE before the sync.
Expected (P7): the text is in the report or in the draft, or the forced write is listed.
Fault: the DELETE commits, and the force inserts no row and succeeds.
"""

from support import Cluster, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE draft(id INTEGER PRIMARY KEY, body TEXT);
    CREATE TABLE report(id INTEGER PRIMARY KEY, number INT UNIQUE, body TEXT);
    INSERT INTO draft VALUES (1, 'valve replaced');"""
COPY_SQL = "INSERT INTO report(number, body) SELECT (SELECT count(*) FROM report), body FROM draft"

cluster = Cluster("--shards", 1)
for name, syncs_before_delete in (
    ("control: before the refusal", False),
    ("after the refusal", True),
):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.queue_script(COPY_SQL)
    cluster.client.execute_remote(volume, "INSERT INTO report(number, body) VALUES (0, 'office')")
    if syncs_before_delete:
        device.sync()
    device.queue_script("DELETE FROM draft WHERE id = 1")
    device.force_write(device.sync().conflicts[0].transaction_id)
    states = [write.state for write in device.sync().conflicts]
    rows = cluster.read_committed_rows(
        volume, "SELECT body FROM report UNION SELECT body FROM draft"
    )
    check_result(
        name, ("valve replaced",) in rows or "refused" in states, f"{rows}, outbox {states}"
    )
exit_with_status()
