"""Input: offline, a device creates a tag with INSERT OR IGNORE or an upsert, and links a job to it
by a lookup of the tag's name. Another device creates the same tag first. The first resolves with
"mine".
Expected: the link names the existing tag, as at bb9feb3, or the write stays refused (W20, P7.2).
973fb6c: the resolution leaves out the tag's insert, but pins the link to the rowid that this insert
had on the device. The link commits with the id of a row that does not exist, without a report.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE tag(id INTEGER PRIMARY KEY, name TEXT UNIQUE, color TEXT);
    CREATE TABLE job_tag(job_id INT, tag_id INT);"""
INSERT_SQL = "INSERT INTO tag(name, color) VALUES ('urgent', 'red')"
STATEMENTS = {
    "OR IGNORE": INSERT_SQL.replace("INSERT", "INSERT OR IGNORE"),
    "DO NOTHING": f"{INSERT_SQL} ON CONFLICT DO NOTHING",
    "DO UPDATE": f"{INSERT_SQL} ON CONFLICT DO UPDATE SET color = excluded.color",
}
LINK_SQL = "INSERT INTO job_tag VALUES (1, (SELECT id FROM tag WHERE name = 'urgent'))"
JOIN_SQL = "SELECT name, tag_id FROM job_tag LEFT JOIN tag ON tag.id = tag_id"
cluster = Cluster()

for prefix, other_name in (("control: another name", "later"), ("the same name", "urgent")):
    for name, sql in STATEMENTS.items():
        for writes in ([f"{sql}; {LINK_SQL}"], [sql, LINK_SQL]):
            volume = cluster.create_volume(SETUP_SQL)
            device = cluster.open_resident_replica(volume)
            device.set_offline(True)
            for write_sql in writes:
                device.execute(write_sql)
            with cluster.open_replica(volume) as office:
                office.execute("INSERT INTO tag(name, color) VALUES (?, 'blue')", (other_name,))
            upload_outbox(device)
            for conflict in device.list_conflicts():
                capture_error(device.resolve_conflict, conflict, "mine")
            refusals = upload_outbox(device)
            rows = cluster.read_committed_rows(volume, JOIN_SQL)
            check_result(
                f"{prefix}, {name}, {len(writes)} writes",
                [row[0] for row in rows] == ([] if refusals else ["urgent"]),
                f"links {rows}, {len(refusals)} refused writes",
            )
exit_with_status()
