"""Input: a pinned query reads no column of its rows: it counts them by an index, or lists their
rowids. Offline, an UPDATE by the pin's own condition or a unique key changes another column,
and then a DELETE removes those rows.
Expected (L3): the pin keeps what an edit of its rows needs, so it stays readable.
Fault: the pinned query fails with NotResident.
"""

from support import Cluster, build_visits, capture_error, check_result, exit_with_status

cluster = Cluster()
volume = cluster.create_volume(
    f"""{build_visits(6000)} ALTER TABLE visit ADD code; UPDATE visit SET code = 'code ' || id;
    CREATE UNIQUE INDEX visit_by_code ON visit(code);"""
)
for prefix, query, condition in (
    ("control: ", "SELECT count(id) FROM visit WHERE owner = 5", "owner = 5"),
    ("control: ", "SELECT id, owner FROM visit WHERE id < 9", "code = 'code 5'"),
    ("", "SELECT count(*) FROM visit WHERE owner = 5", "owner = 5"),
    ("", "SELECT EXISTS (SELECT 1 FROM visit WHERE code = 'code 5')", "code = 'code 5'"),
    ("", "SELECT id FROM visit WHERE id < 9", "code = 'code 5'"),
    (
        "",
        "SELECT count(*) FROM visit WHERE owner = 5",
        "id = (SELECT max(id) FROM visit WHERE owner = 5)",
    ),
    ("", "SELECT count(*) FROM visit WHERE code > 'code 990'", "code = 'code 995'"),
    ("", "SELECT 'code 5' IN (SELECT code FROM visit)", "code = 'code 5'"),
    ("", "SELECT 1 FROM visit WHERE id = 5", "code = 'code 5'"),
    ("", "SELECT id FROM visit ORDER BY id LIMIT 1", "code = 'code 1'"),
    ("", "SELECT id FROM visit ORDER BY id DESC LIMIT 1", "code = 'code 6000'"),
    # The table exceeds the page limit of a pin, and this row is within it.
    ("", "SELECT count(*) FROM visit", "id = 1200"),
    # Counted rows beyond the limits of a pin must not displace the rows that it reads.
    (
        "control: ",
        "SELECT count(*) FROM visit WHERE code < 'code 6' UNION ALL SELECT id FROM visit WHERE code = 'code 950'",
        "code = 'code 950'",
    ),
):
    with cluster.open_replica(volume) as replica:
        replica.pin_query("screen", query)
        replica.sync()
        replica.set_offline(True)
        for edit in ("UPDATE visit SET counter = 1", "DELETE FROM visit"):
            replica.execute(f"{edit} WHERE {condition}")
            result, error = capture_error(replica.query, query)
            check_result(f"{prefix}{query} after {edit}", not error, error or result.rows)
exit_with_status()
