"""Input: a device commits a generated write, perhaps after another device's commit. It goes offline
before it has the new snapshot, reads what the write has changed, and edits a new row by its number.
Expected: (P9) each read returns the committed rows or gets `NotResident`. The edit commits.
Fault: a read shows a placeholder, or what the write would have done on the older snapshot.
"""

import random

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """CREATE TABLE lazypage_sequential_table (name TEXT PRIMARY KEY);
    INSERT INTO lazypage_sequential_table VALUES ('job');
    CREATE TABLE job(id INTEGER PRIMARY KEY {}, author, status);
    INSERT INTO job VALUES (1, 'other', 'open');
    CREATE TABLE draft(word); INSERT INTO draft VALUES ('pump');
    CREATE TABLE audit(author); CREATE VIRTUAL TABLE search USING fts5(word, content='')"""
INSERT_SQL = "INSERT INTO job(author, status) VALUES ('own', 'new')"
STATEMENTS = (
    INSERT_SQL,
    f"{INSERT_SQL}, ('own', 'second')",
    "INSERT INTO job(author, status) SELECT 'own', word FROM draft",
    "INSERT INTO search(rowid, word) SELECT 7, word FROM draft",
    "CREATE TABLE IF NOT EXISTS extra(own)",
)
CONCURRENT_WRITES = (
    None,
    "INSERT INTO job(author) VALUES ('other')",
    "DELETE FROM job",
    "UPDATE draft SET word = 'valve'",
    "CREATE TABLE extra(other)",
    "CREATE TRIGGER audit_job AFTER INSERT ON job BEGIN INSERT INTO audit VALUES (new.author); END",
)
QUERIES = (
    "SELECT id, status FROM job WHERE author = 'own'",
    "SELECT author FROM audit",
    "SELECT rowid FROM search('pump')",
)
SCHEMA_QUERY = "SELECT name FROM pragma_table_info('extra')"


def list_faults(generator: random.Random, mode: str, concurrent_sql: str | None) -> list[str]:
    volume = cluster.create_volume(SETUP_SQL.format(generator.choice(("", "AUTOINCREMENT"))))
    sql = "; ".join(generator.sample(STATEMENTS, generator.randint(1, 2)))
    queries = (*QUERIES, SCHEMA_QUERY) if "extra" in sql else QUERIES
    with cluster.open_resident_replica(volume) as device, cluster.open_replica(volume) as other:
        if concurrent_sql:
            other.execute(concurrent_sql)
        _, error = capture_error(device.execute, sql, mode=mode)
        if error:
            return [] if concurrent_sql and error.kind == "Conflict" else [f"{sql}: {error}"]
        device.set_offline(True)
        faults = []
        for query in queries:
            result, error = capture_error(device.query, query)
            is_permitted_miss = error and concurrent_sql and error.kind == "NotResident"
            shown = error or result.rows
            if not is_permitted_miss and shown != cluster.read_committed_rows(volume, query):
                faults.append(f"{sql}: {query}: {shown}")
        rows = cluster.read_committed_rows(volume, QUERIES[0])
        if rows and not concurrent_sql:
            device.execute("UPDATE job SET status = 'done' WHERE id = ?", rows[0][:1])
            refusals = upload_outbox(device)
            if refusals or cluster.read_committed_rows(volume, QUERIES[0])[0][1] != "done":
                faults.append(f"{sql}: the edit has not committed: {refusals}")
    return faults


cluster = Cluster("--shards", 1)
generator = random.Random(1)
for mode in ("checked", "script"):
    for concurrent_sql in CONCURRENT_WRITES:
        faults = [fault for _ in range(8) for fault in list_faults(generator, mode, concurrent_sql)]
        check_result(f"{mode} after {concurrent_sql}", not faults, faults[:2])
exit_with_status()
