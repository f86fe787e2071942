"""Input: an offline device drops a contentless full-text table in `checked` mode. Another device adds a document.
The table cannot be scanned: FTS4, or FTS5 with `columnsize=0`. The control's FTS5 table can be scanned.
Expected: the DROP is refused, since the rows that it drops have changed (W11, P8.1). Without that document, it commits.
bb9feb3: it commits, and the other device's document is lost.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

cluster = Cluster()
for prefix, module, key_column in (
    ("control: ", "fts5(body, content='')", "rowid"),
    ("", "fts5(body, content='', columnsize=0)", "rowid"),
    ("", "fts4(body, content='')", "docid"),
):
    insert_sql = f"INSERT INTO document({key_column}, body) VALUES"
    setup_sql = f"CREATE VIRTUAL TABLE document USING {module}; {insert_sql} (1, 'pump')"
    race = cluster.run_race(setup_sql, ["DROP TABLE document"], None, f"{insert_sql} (2, 'roof')")
    check_result(prefix + module, race.refusals, f"refusals {race.refusals}")

    device = cluster.open_resident_replica(volume := cluster.create_volume(setup_sql))
    device.set_offline(True)
    device.execute("DROP TABLE document", mode="checked")
    refusals = upload_outbox(device)
    tables = cluster.read_committed_rows(
        volume, "SELECT name FROM sqlite_schema WHERE name = 'document'"
    )
    check_result(
        f"control: no concurrent write, {module}",
        not refusals and not tables,
        f"{refusals=}, {tables=}",
    )
exit_with_status()
