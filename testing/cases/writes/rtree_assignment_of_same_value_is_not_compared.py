"""Input: an offline `checked` transaction assigns an R*Tree row the values that it has, and records
that it has confirmed them. Meanwhile another device deletes the row, or moves it so that the
statement no longer matches it.
Expected: a conflict, as in an ordinary table (W8, W9, P9.1).
bb9feb3: the transaction commits without its UPDATE, and the sync reports nothing.
"""

from support import Cluster, check_result, exit_with_status

ROWS_SQL = "INSERT INTO site VALUES (1, 1, 2, 'depot'); CREATE TABLE survey(site_id)"
TABLES = {
    "control: ordinary table": "CREATE TABLE site(id INTEGER PRIMARY KEY, low, high, name)",
    "R*Tree": "CREATE VIRTUAL TABLE site USING rtree(id, low, high, +name)",
}
WRITE_SQL = "UPDATE site SET name = 'depot' WHERE low < 2; INSERT INTO survey VALUES (1)"

cluster = Cluster()
for name, table_sql in TABLES.items():
    for sql in ("DELETE FROM site", "UPDATE site SET low = 8, high = 9, name = 'yard'"):
        setup_sql = f"{table_sql}; {ROWS_SQL}"
        race = cluster.run_race(setup_sql, [WRITE_SQL], "SELECT * FROM survey", sql)
        check_result(f"{name}, {sql}", race.refusals and not race.committed_rows, race)
exit_with_status()
