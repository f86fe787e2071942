"""Input: offline, a device edits one value twice, in two writes: of an FTS or R*Tree table, or
through a view. Another device edits the same value. The first resolves with "theirs".
Expected: no row is `assigned`, so it "discards the refused writes, with later edits of the same
values" (docs/reference/rust-client.md, W20). bb9feb3 empties the outbox with two resolutions.
973fb6c: every attempt fails with "overwrites a kept value", and both writes stay in the outbox.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, value INT); INSERT INTO job VALUES (1, 1);
    CREATE VIRTUAL TABLE note USING fts5(value); INSERT INTO note VALUES (1);
    CREATE VIRTUAL TABLE area USING rtree(id, minimum, value); INSERT INTO area VALUES (1, 0, 1);
    CREATE VIEW job_view AS SELECT * FROM job;
    CREATE TRIGGER update_view INSTEAD OF UPDATE ON job_view BEGIN
        UPDATE job SET value = NEW.value WHERE id = OLD.id; END;"""
cluster = Cluster()

for name, values in (("control: one edit", [2]), ("two edits", [2, 3])):
    for table in ("job", "note", "area", "job_view"):
        volume = cluster.create_volume(SETUP_SQL)
        device = cluster.open_resident_replica(volume)
        device.set_offline(True)
        for value in values:
            device.execute(f"UPDATE {table} SET value = {value}")
        with cluster.open_replica(volume) as office:
            office.execute(f"UPDATE {table} SET value = 9")
        error = None
        for _ in values:
            upload_outbox(device)
            for conflict in device.list_conflicts():
                _, error = capture_error(device.resolve_conflict, conflict, "theirs")
        refusals = upload_outbox(device)
        rows = cluster.read_committed_rows(volume, f"SELECT value FROM {table}")
        check_result(
            f"{name}, {table}",
            rows == [(9,)] and not refusals,
            f"{rows}, {len(refusals)} refused writes, {error}",
        )
exit_with_status()
