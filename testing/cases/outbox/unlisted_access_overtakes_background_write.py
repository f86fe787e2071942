"""A write whose access SQLite does not report overtakes a background write (P7.4).

Input: a background write with a large parameter, and then a write that uses its result: through an
external-content index, a comma join with USING in a view, or a unique generated column.
Expected: both commit in order, as in plain SQLite.
Fault: the second commits first, so its result lacks the first write, or it is refused.
"""

import contextlib
import os
import sqlite3

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

DOCUMENTS = """CREATE TABLE doc(id INTEGER PRIMARY KEY, body, day, hour, slot AS (day || hour));
    INSERT INTO doc VALUES (1, 'old', 1, 1), (2, 'old', 1, 2);"""
SCENARIOS = {
    f"{module} rebuild": (
        f"CREATE VIRTUAL TABLE search USING {module}(body, content='doc')",
        "INSERT INTO doc VALUES (3, :body, 3, 3)",
        "INSERT INTO search(search) VALUES ('rebuild')",
        "SELECT rowid FROM search WHERE search MATCH 'pump'",
    )
    for module in ("fts5", "fts4")
} | {
    "comma join with USING": (
        """CREATE TABLE holiday(day); INSERT INTO holiday VALUES (5); CREATE TABLE report(total);
        CREATE VIEW overtime AS SELECT id FROM doc, holiday USING (day)""",
        "UPDATE doc SET body = :body, day = 5 WHERE id = 1",
        "INSERT INTO report SELECT count(*) FROM overtime",
        "SELECT total FROM report",
    ),
    "unique generated column": (
        "CREATE UNIQUE INDEX doc_by_slot ON doc(slot)",
        "UPDATE doc SET body = :body, day = 2 WHERE id = 1",
        "UPDATE doc SET hour = 1 WHERE id = 2",
        "SELECT slot FROM doc ORDER BY id",
    ),
}
PARAMETERS = {"body": f"pump {os.urandom(100_000).hex()}"}

cluster = Cluster()


def run_scenario(name: str, mode: str, is_background: bool) -> tuple[bool, str]:
    """Returns whether the committed rows equal those of plain SQLite, and a description."""
    setup_sql, first_sql, second_sql, query = SCENARIOS[name]
    with contextlib.closing(sqlite3.connect(":memory:")) as model:
        model.executescript(DOCUMENTS + setup_sql)
        model.execute(first_sql, PARAMETERS)
        model.execute(second_sql)
        expected = model.execute(query).fetchall()
    volume = cluster.create_volume(DOCUMENTS + setup_sql)
    with cluster.open_resident_replica(volume) as replica:
        replica.queue_script(first_sql, PARAMETERS, background=is_background)
        submit_write = replica.execute if mode == "strict" else replica.queue_script
        _, error = capture_error(submit_write, second_sql, mode=mode)
        refusals = upload_outbox(replica)
    actual = cluster.read_committed_rows(volume, query)
    return actual == expected, f"{actual=}, {expected=}, {error=}, {refusals=}"


for scenario_name in SCENARIOS:
    for write_mode in ("strict", "script"):
        is_correct, description = run_scenario(scenario_name, write_mode, False)
        assert is_correct, f"control without background: {description}"
        check_result(
            f"{scenario_name}, {write_mode}", *run_scenario(scenario_name, write_mode, True)
        )
exit_with_status()
