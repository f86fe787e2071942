"""K13.
Input: (a) a device updates a job offline; another deletes it and inserts an equal row, which gets its
rowid. (b), (c) Two devices replace one document of a contentless FTS5 table through the trigger of a
view: (b) with `contentless_delete`, (c) with the `delete` command.
Expected: (P8.1, P8.2, W8) the offline write is refused. (a) is a documented limit of P8.2,
so it is only printed. Without a concurrent write, the offline write commits.
bb9feb3: it commits. (a) updates the new job, (b) overwrites the other device's text, and (c) leaves
the tokens of both texts in the index.
"""

from support import Cluster, check_result, exit_with_status

cluster = Cluster("--shards", 1)
for name, title in (
    ("control: the new row differs", "pump"),
    ("(a) the new row is equal", "boiler"),
):
    race = cluster.run_race(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, title, status);"
        "INSERT INTO job VALUES (1, 'boiler', 'open')",
        ["UPDATE job SET status = 'done' WHERE id = 1"],
        "SELECT * FROM job",
        f"DELETE FROM job WHERE id = 1; INSERT INTO job(title, status) VALUES ('{title}', 'open')",
    )
    if title == "pump":
        check_result(name, race.refusals, race)
    else:
        print("limit", name, race)

INSERT_SQL = "INSERT INTO search(rowid, body) VALUES (1, {0})"
for label, option, delete_sql in (
    ("(b)", ", contentless_delete = 1", "DELETE FROM search WHERE rowid = 1"),
    ("(c)", "", "INSERT INTO search(search, rowid, body) VALUES ('delete', 1, 'base')"),
):
    replace_sql = f"{delete_sql}; {INSERT_SQL}"
    for name, edit_sql, has_concurrent_write in (
        (f"control: {label} without a trigger", replace_sql, True),
        (f"control: {label} without a concurrent write", "INSERT INTO edit VALUES ({0})", False),
        (f"{label} under a trigger", "INSERT INTO edit VALUES ({0})", True),
    ):
        volume = cluster.create_volume("CREATE VIEW edit AS SELECT '' AS body")
        other_device = cluster.open_replica(volume)
        other_device.execute(
            f"""CREATE VIRTUAL TABLE search USING fts5(body, content = ''{option});
            {INSERT_SQL.format("'base'")};
            CREATE TRIGGER replace_document INSTEAD OF INSERT ON edit
            BEGIN {replace_sql.format("NEW.body")}; END"""
        )
        device = cluster.open_resident_replica(volume)
        device.set_offline(True)
        device.execute(edit_sql.format("'mine'"))
        if has_concurrent_write:
            other_device.execute(edit_sql.format("'theirs'"))
        device.set_offline(False)
        refusals = [write.state for write in device.sync().conflicts]
        words = [
            word
            for word in ("base", "mine", "theirs")
            if cluster.read_committed_rows(volume, f"SELECT rowid FROM search('{word}')")
        ]
        expected = (True, ["theirs"]) if has_concurrent_write else (False, ["mine"])
        check_result(
            name, (bool(refusals), words) == expected, f"{refusals=}, indexed words: {words}"
        )
exit_with_status()
