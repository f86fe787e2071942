"""Input: an offline UPDATE of 3,000 rows has a RETURNING clause, and returns 1.5 MB on the device.
Expected: the write commits, or the device refuses it at once, as it does for too many changed pages
(W24, C1). The control returns only the ids.
0.4.0: it is queued, and the servers refuse it with `LimitExceeded`, also after "mine" and a force.
"""

from support import Cluster, build_series, capture_error, check_result, exit_with_status

SETUP_SQL = f"""CREATE TABLE note(id INTEGER PRIMARY KEY, is_read, body);
    {build_series(3000)} INSERT INTO note SELECT n, 0, printf('%0500d', n) FROM series"""
LARGE_WRITE = "UPDATE note SET is_read = is_read + 1 RETURNING *"

cluster = Cluster()
for name, columns in (("control, RETURNING id", "id"), ("RETURNING *", "*")):
    volume = cluster.create_volume(SETUP_SQL)
    replica = cluster.open_resident_replica(volume)
    replica.set_offline(True)
    _, error = capture_error(replica.execute, f"UPDATE note SET is_read = 1 RETURNING {columns}")
    replica.set_offline(False)
    refusals = [str(write.error) for write in replica.sync().conflicts]
    for conflict in replica.list_conflicts():
        capture_error(replica.resolve_conflict, conflict.token, "mine")
    for write in replica.sync().conflicts:
        refusals.append(f"after mine: {write.error}")
        replica.force_write(write.transaction_id)
    refusals += [f"after force: {write.error}" for write in replica.sync().conflicts]
    rows = cluster.read_committed_rows(volume, "SELECT sum(is_read) FROM note")
    is_correct = not refusals and rows == [(0 if error and columns == "*" else 3000,)]
    check_result(name, is_correct, f"error {error!r}, refusals {refusals}, rows {rows}")
for mode in ("checked", "script"):
    # Without the table's pages, the write has no run on the device.
    volume = cluster.create_volume(f"{SETUP_SQL}; CREATE TABLE setting(value)")
    replica = cluster.open_replica(volume)
    replica.query("SELECT * FROM setting")
    _, error = capture_error(replica.execute, LARGE_WRITE, mode=mode)
    check_result(f"control: an awaited {mode} write", "max_output_bytes" in str(error), error)
    replica.set_offline(True)
    replica.execute(LARGE_WRITE, mode=mode)
    replica.set_offline(False)
    refusals = [str(write.error) for write in replica.sync().conflicts]
    rows = cluster.read_committed_rows(volume, "SELECT sum(is_read) FROM note")
    check_result(f"a queued {mode} write", rows == [(3000,)], f"refusals {refusals}, rows {rows}")
exit_with_status()
