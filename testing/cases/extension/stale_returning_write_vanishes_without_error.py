"""Input: another device commits an unrelated row. An extension connection in autocommit mode then
runs INSERT ... RETURNING and reads its first row: with `get()` of better-sqlite3, or `fetchone()`.
Expected: (C32, P7.2) an error reaches the application, or the write commits, or the outbox lists
it.
bb9feb3: the call returns the new id, and the write is gone. SQLite commits in `sqlite3_reset`,
whose SQLITE_BUSY_SNAPSHOT both hosts ignore, and the extension removes the refused write.
The better-sqlite3 checks need bindings/sqlite/tests/node_modules, and are skipped without it.
"""

import json
import os
import subprocess
from pathlib import Path

from support import (
    EXECUTABLE,
    EXTENSION,
    Cluster,
    capture_error,
    check_result,
    connect_extension,
    exit_with_status,
)
from support.connectors import JOBS_SQL, call_function

MODULE_DIRECTORY = Path("bindings/sqlite/tests/node_modules").resolve()
NODE_SOURCE = """
    const [extension, executable, volume, directory, concurrentSql] = process.argv.slice(1);
    const Database = require("better-sqlite3");
    new Database(":memory:").loadExtension(extension);
    const replica = encodeURIComponent(directory);
    const database = new Database(`file:${volume}?vfs=lazypage&replica=${replica}`);
    const flags = ["sql", volume, concurrentSql, "--replica", `${directory}-office`];
    require("node:child_process").execFileSync(executable, flags);
    let row = null;
    try {
      row = database.prepare("INSERT INTO note(body) VALUES ('a') RETURNING id").get();
    } catch {}
    const outbox = JSON.parse(database.prepare("SELECT lazypage_outbox()").pluck().get());
    console.log(JSON.stringify([row, outbox.length]));
    database.close();"""
cluster = Cluster()


def insert_in_node(volume: str, concurrent_sql: str) -> tuple[object, int]:
    """Returns the returned row, or None after an error, and the length of the outbox."""
    arguments = [EXTENSION, EXECUTABLE, volume, cluster.create_path(), concurrent_sql]
    environment = {**os.environ, "SQLITE_USE_URI": "1", "NODE_PATH": str(MODULE_DIRECTORY)}
    output = subprocess.check_output(["node", "-e", NODE_SOURCE, *arguments], env=environment)
    return tuple(json.loads(output))


def insert_in_python(volume: str, concurrent_sql: str) -> tuple[object, int]:
    """Like `insert_in_node`. Python reads one row ahead, so the statement has two rows."""
    connection = connect_extension(volume, cluster.create_path())
    with cluster.open_replica(volume) as office:
        office.execute(concurrent_sql)
    sql = "INSERT INTO note(body) VALUES ('a'), ('b') RETURNING id"
    row, _ = capture_error(lambda: connection.execute(sql).fetchone())
    return row, len(call_function(connection, "lazypage_outbox()"))


has_node_module = (MODULE_DIRECTORY / "better-sqlite3").exists()
for insert_note in [insert_in_node] * has_node_module + [insert_in_python]:
    for name, concurrent_sql in (
        ("control: no other commit", "SELECT 1"),
        ("after another commit", "UPDATE job SET status = 'done' WHERE id = 102"),
    ):
        volume = cluster.create_volume(JOBS_SQL)
        row, outbox_length = insert_note(volume, concurrent_sql)
        rows = cluster.read_committed_rows(volume, "SELECT id FROM note")
        check_result(
            f"{name}, {insert_note.__name__}",
            rows or (not name.startswith("control") and (row is None or outbox_length)),
            f"returned {row}, {outbox_length} writes in the outbox, committed {rows}",
        )
exit_with_status()
