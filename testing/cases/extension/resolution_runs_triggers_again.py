"""Input: triggers maintain totals. Offline COMMITs of the extension and another device change lines.
The application keeps `mine` until no conflict is left.
Expected: (W20) each total is the sum of its lines. If the triggers cannot run again, `mine` is refused,
and a supplied total commits.
Fault: a total lacks the other device's line.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import call_function, open_offline_extension, recover_commits

SETUP_SQL = """CREATE TABLE invoice(id INTEGER PRIMARY KEY, total) {options};
    CREATE TABLE line(id INTEGER PRIMARY KEY, invoice_id, amount, version DEFAULT 0);
    CREATE TABLE audit(amount); INSERT INTO audit(rowid) VALUES (700);
    INSERT INTO invoice VALUES (1, 30); INSERT INTO line VALUES (501, 1, 10, 0), (502, 1, 20, 0);
    CREATE TRIGGER add_line AFTER INSERT ON line BEGIN {add_sql}; END;
    CREATE TRIGGER remove_line AFTER DELETE ON line BEGIN
        UPDATE invoice SET total = total - old.amount WHERE id = old.invoice_id; END;
    CREATE TRIGGER change_line AFTER UPDATE OF amount ON line BEGIN
        UPDATE invoice SET total = total + new.amount - old.amount WHERE id = new.invoice_id;
        UPDATE line SET version = version + 1 WHERE id = new.id; END"""
ADD_SQL = "UPDATE invoice SET total = total + new.amount WHERE id = new.invoice_id"
SUM_SQL = "UPDATE invoice SET total = (SELECT sum(amount) FROM line WHERE invoice_id = invoice.id)"
UPSERT_SQL = """INSERT INTO invoice VALUES (new.invoice_id, new.amount)
    ON CONFLICT DO UPDATE SET total = total + excluded.total"""
AUDIT_SQL = f"{ADD_SQL}; INSERT INTO audit VALUES ({{}})"
INSERT_SQL = "INSERT INTO line(invoice_id, amount) VALUES (1, 50)"
OTHER_SQL = "INSERT INTO line(invoice_id, amount) VALUES (1, 70)"
UPDATE_SQL = "UPDATE line SET amount = {} WHERE id = 501"
QUERY = "SELECT (SELECT sum(total) FROM invoice), sum(amount) FROM line"


def check_race(
    name: str,
    own_sql: str,
    total: int,
    add_sql: str = ADD_SQL,
    other_sql: str = OTHER_SQL,
    options: str = "",
    is_refused: bool = False,
) -> None:
    volume = cluster.create_volume(SETUP_SQL.format(add_sql=add_sql, options=options))
    connection = open_offline_extension(cluster, volume)
    connection.executescript(own_sql)
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(other_sql, mode="strict")
    errors, expression = [], "lazypage_resolve(?, ?)"
    for _ in range(4):
        for conflict in recover_commits(connection):
            token = conflict["token"]
            if error := capture_error(call_function, connection, expression, token, "mine")[1]:
                errors.append(error)
                capture_error(call_function, connection, expression, token, f'{{"total": {total}}}')
    rows = cluster.read_committed_rows(volume, QUERY)
    check_result(name, rows == [(total, total)] and bool(errors) == is_refused, (rows, errors))


cluster = Cluster("--shards", 1)
check_race("taken rowid", INSERT_SQL, 150)
check_race("free rowid", "INSERT INTO line VALUES (900, 1, 50, 0)", 150)
check_race("two COMMITs", f"{INSERT_SQL}; {INSERT_SQL}", 200)
check_race("WITHOUT ROWID", INSERT_SQL, 150, options="WITHOUT ROWID")
check_race("recomputed sum", INSERT_SQL, 150, SUM_SQL)
check_race(
    "audit row", "INSERT INTO line VALUES (900, 1, 50, 0)", 150, AUDIT_SQL.format("new.amount")
)
check_race("update", UPDATE_SQL.format(15), 105)
check_race(
    "insert, update and delete",
    f"BEGIN; {INSERT_SQL}; {UPDATE_SQL.format(15)}; DELETE FROM line WHERE id = 502; COMMIT",
    135,
)
check_race(
    "new total",
    "INSERT INTO line VALUES (900, 7, 50, 0)",
    150,
    UPSERT_SQL,
    OTHER_SQL.replace("(1,", "(7,"),
)
check_race(
    "row changed twice",
    f"BEGIN; {UPDATE_SQL.format(12)}; {UPDATE_SQL.format(15)}; COMMIT",
    105,
    is_refused=True,
)
check_race("random effect", INSERT_SQL, 150, AUDIT_SQL.format("random()"), is_refused=True)
exit_with_status()
