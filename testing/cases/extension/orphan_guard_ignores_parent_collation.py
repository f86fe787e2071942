"""Input: an offline COMMIT of the extension deletes a parent. Meanwhile another device adds a child whose
value equals the key only under the parent's collation or affinity: 'Ann@example.com' for a NOCASE key, or
the text '7' for a rowid. The application runs the documented recovery.
Expected: (E8, E9) the conflict lists the child, or the foreign key's action applies to it.
Fault: the conflict has no rows, and the recovery commits the DELETE. The child is an orphan, and
`foreign_key_check` reports it, although both devices enforce foreign keys.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import run_offline_race

SETUP_SQL = """
    CREATE TABLE customer(id {parent_type} PRIMARY KEY);
    CREATE TABLE invoice(customer_id {child_type} REFERENCES customer ON DELETE {action});
    INSERT INTO customer VALUES ({key});"""
NOCASE_PARENT = {
    "parent_type": "TEXT COLLATE NOCASE",
    "child_type": "TEXT",
    "key": "'ann@example.com'",
}
ROWID_PARENT = {"parent_type": "INTEGER", "child_type": "", "key": "7"}
cluster = Cluster()
for name, schema, action, child_value in (
    ("control: the same text", NOCASE_PARENT, "NO ACTION", "'ann@example.com'"),
    ("control: the same integer", ROWID_PARENT, "NO ACTION", "7"),
    ("other case", NOCASE_PARENT, "NO ACTION", "'Ann@example.com'"),
    ("other case, CASCADE", NOCASE_PARENT, "CASCADE", "'Ann@example.com'"),
    ("a rowid as text", ROWID_PARENT, "NO ACTION", "'7'"),
):
    conflicts, orphan_rows = run_offline_race(
        cluster,
        "DELETE FROM customer WHERE id = " + schema["key"],
        [f"INSERT INTO invoice VALUES ({child_value})"],
        'SELECT "table", parent FROM pragma_foreign_key_check',
        SETUP_SQL.format(action=action, **schema),
    )
    check_result(name, not orphan_rows, f"{len(conflicts)} conflicts, orphans {orphan_rows}")
exit_with_status()
