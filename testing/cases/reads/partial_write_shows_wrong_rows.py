"""Input: offline, a device runs INSERT OR IGNORE of an existing document whose page is missing, or
a write whose skipped trigger inserts into an AUTOINCREMENT table. No other device writes.
Expected: (L1, L4, K372) a read shows the rows that commit or fails with `NotResident`; the write commits.
Fault: the read shows the ignored document, and `checked` conflicts with itself.
`sqlite_sequence` shows its older row.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

# The setup, the resident tables, the write and the query.
SCENARIOS = {
    module: (
        f"""CREATE VIRTUAL TABLE note USING {module}(body);
        INSERT INTO note(rowid, body) VALUES (7, 'old')""",
        [f"note_{suffix}" for suffix in suffixes],
        "INSERT OR IGNORE INTO note(rowid, body) VALUES (7, 'new')",
        "SELECT body FROM note WHERE rowid = 7",
    )
    for module, suffixes in {
        "fts5": ("data", "idx", "docsize", "config"),
        "fts4": ("segdir", "segments", "docsize", "stat"),
    }.items()
} | {
    "sqlite_sequence": (
        """CREATE TABLE job(status); INSERT INTO job VALUES ('open');
        CREATE TABLE setting(number); INSERT INTO setting VALUES (1500);
        CREATE TABLE invoice(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO invoice VALUES (1);
        CREATE TRIGGER add_invoice AFTER UPDATE ON job BEGIN
            INSERT INTO invoice SELECT number FROM setting;
        END""",
        ["job", "sqlite_sequence"],
        "UPDATE job SET status = 'done'",
        "SELECT * FROM sqlite_sequence",
    )
}

cluster = Cluster()


def run_scenario(name: str, mode: str, is_resident: bool) -> tuple[bool, str]:
    """Returns whether the write commits and the offline read agrees with it, and a description."""
    setup_sql, resident_tables, write_sql, query = SCENARIOS[name]
    volume = cluster.create_volume(setup_sql)
    open_replica = cluster.open_resident_replica if is_resident else cluster.open_replica
    with open_replica(volume) as replica:
        for table in resident_tables:
            replica.query(f"SELECT * FROM {table}")
        replica.set_offline(True)
        replica.execute(write_sql, mode=mode)
        result, error = capture_error(replica.query, query)
        refusals = upload_outbox(replica)
    committed = cluster.read_committed_rows(volume, query)
    shown = error.kind if error else result.rows
    is_correct = shown in (committed, "NotResident") and not refusals
    return is_correct, f"{shown=}, {committed=}, {refusals=}"


for scenario_name in SCENARIOS:
    for write_mode in ("checked", "script"):
        assert run_scenario(scenario_name, write_mode, True)[0], "control with all pages"
        check_result(
            f"{scenario_name}, {write_mode}", *run_scenario(scenario_name, write_mode, False)
        )
exit_with_status()
