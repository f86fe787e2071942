"""Input: the office inserts a row under the final rowid of a queued insert, which a sync then reports as refused. The
device updates the row with that rowid, with or without reading it first.
Expected (P7.4): the refusal has been reported and the row exists, so the update commits.
Fault: the update fails with `Blocked`, like the edit of a row that does not exist.
"""

from support import Cluster, capture_error, check_result, exit_with_status

cluster = Cluster("--shards", 1)
for mode, reads_row in (("strict", True), ("strict", False), ("checked", True)):
    volume = cluster.create_volume("CREATE TABLE note(id INTEGER PRIMARY KEY, body)")
    device = cluster.open_resident_replica(volume)
    rowid = device.queue_script(
        "INSERT INTO note(body) VALUES ('mine')", mode=mode
    ).last_insert_rowid
    cluster.client.execute_remote(volume, f"INSERT INTO note VALUES ({rowid}, 'theirs')")
    assert device.sync().conflicts
    if reads_row:
        device.query("SELECT * FROM note")
    _, error = capture_error(
        device.queue_script, f"UPDATE note SET body = 'edited' WHERE id = {rowid}"
    )
    device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT body FROM note")
    check_result(f"{mode}, read {reads_row}", rows == [("edited",)], f"{rows}, error {error}")
exit_with_status()
