"""Input: a table has an added VIRTUAL column that extracts JSON, and one old row whose text is not
JSON. An offline device drops the table or another column. Meanwhile a device edits that column.
Expected: a conflict, or an error on the device, because the dropped rows have changed (W11, P8.3).
bb9feb3: `SELECT *` fails on the table, so its rows are not compared, and the edit is destroyed.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, details, note);
    INSERT INTO job VALUES (1, '{details}', NULL), (2, '[]', NULL);
    ALTER TABLE job ADD COLUMN part AS (json_extract(details, '$[0]'));"""
EDIT_SQL = "UPDATE job SET note = 'gas leak' WHERE id = 2"
QUERY = "SELECT name FROM pragma_table_info('job') WHERE name = 'note'"

cluster = Cluster()
for name, details in {"control: valid JSON": "[]", "one empty text": ""}.items():
    for sql in ("ALTER TABLE job DROP COLUMN note", "DROP TABLE job"):
        setup_sql = SETUP_SQL.format(details=details)
        race, error = capture_error(cluster.run_race, setup_sql, [sql], QUERY, EDIT_SQL)
        is_kept = race.refusals and race.committed_rows if race else not details
        check_result(f"{name}, {sql}", is_kept, race or error)
exit_with_status()
