"""Input: a connection has a second database open. Another device changes a row of a WITHOUT ROWID
table. After BEGIN IMMEDIATE, the first assigns its older value, or writes only the other database.
Expected: (B1, B2, C32, K383) the assignment is refused, and the other write commits.
Fault: the assignment succeeds, nothing is sent, and the value of the other device stays.
"""

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

SETUP_SQL = """CREATE TABLE job(code TEXT PRIMARY KEY, status) WITHOUT ROWID;
    INSERT INTO job VALUES ('a', 'open');"""
PREFETCH_SQL = "SELECT lazypage_prefetch('SELECT * FROM job')"
UPDATE_SQL = "UPDATE job SET status = 'open' WHERE code = 'a'"
LOG_SQL = "INSERT INTO log VALUES (1)"
TEMPORARY_SQL = "CREATE TABLE temp.log(body PRIMARY KEY) WITHOUT ROWID"
TRIGGER_SQL = f"{TEMPORARY_SQL}; CREATE TRIGGER reopen AFTER INSERT ON log BEGIN {UPDATE_SQL}; END"
SEARCH_SQL = "CREATE VIRTUAL TABLE temp.log USING fts5(body)"
HIDING_SQL = SETUP_SQL.replace("CREATE", "CREATE TEMP")
ATTACH_SQL = """ATTACH 'file:{}?vfs=unix' AS other; PRAGMA other.journal_mode = WAL;
    CREATE TABLE other.log(body PRIMARY KEY) WITHOUT ROWID"""
VIEW_SQL = "CREATE VIEW {0}.{1} AS SELECT 1; CREATE TRIGGER {0}.redirect INSTEAD OF INSERT ON {1}"
OWN_VIEW_SQL = f"{VIEW_SQL.format('main', 'request')} BEGIN {UPDATE_SQL}; END; {ATTACH_SQL}"
OTHER_VIEW_SQL = f"{ATTACH_SQL}; {VIEW_SQL.format('other', 'request')} BEGIN {LOG_SQL}; END"
REQUEST_SQL = "INSERT INTO request VALUES (1)"

cluster = Cluster()
for name, earlier_sql, sql, has_own_trace, is_refused in [
    ("control: one database", "", UPDATE_SQL, False, True),
    ("prefetch", PREFETCH_SQL, UPDATE_SQL, False, True),
    ("prefetch, own trace", PREFETCH_SQL, UPDATE_SQL, True, True),
    ("temporary table too", TEMPORARY_SQL, f"{UPDATE_SQL}; {LOG_SQL}", False, True),
    ("temporary trigger", TRIGGER_SQL, LOG_SQL, False, True),
    ("attached file", ATTACH_SQL, UPDATE_SQL, False, True),
    ("attached file, own trace", ATTACH_SQL, UPDATE_SQL, True, True),
    ("both files, own trace", ATTACH_SQL, f"{UPDATE_SQL}; {LOG_SQL}", True, True),
    ("view", OWN_VIEW_SQL, REQUEST_SQL, False, True),
    ("view, own trace", OWN_VIEW_SQL, REQUEST_SQL, True, True),
    ("only an attached view", OTHER_VIEW_SQL, REQUEST_SQL, False, False),
    ("only an attached view, own trace", OTHER_VIEW_SQL, REQUEST_SQL, True, False),
    ("no match, own trace", ATTACH_SQL, f"{LOG_SQL}; {UPDATE_SQL} AND 0", True, False),
    ("hidden table", HIDING_SQL, UPDATE_SQL.replace("job", "MAIN.job"), False, True),
    ("only a temporary table", TEMPORARY_SQL, LOG_SQL, False, False),
    ("only temporary FTS5", SEARCH_SQL, LOG_SQL, False, False),
    ("temporary FTS5 too", SEARCH_SQL, f"{UPDATE_SQL}; {LOG_SQL}", False, True),
    ("only the hiding table", HIDING_SQL, "UPDATE job SET status = 1", False, False),
    ("only an attached file", ATTACH_SQL, LOG_SQL, False, False),
    ("only an attached file, own trace", ATTACH_SQL, LOG_SQL, True, False),
]:
    volume = cluster.create_volume(SETUP_SQL)
    connection = connect_extension(volume, cluster.create_path())
    connection.executescript(earlier_sql.format(cluster.create_path()))
    if has_own_trace:
        connection.set_trace_callback(len)
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("UPDATE job SET status = 'done'")
    _, error = capture_error(connection.executescript, f"BEGIN IMMEDIATE; {sql}; COMMIT")
    message = error and connection.execute("SELECT lazypage_last_error()").fetchone()[0]
    expected = "a volume and another database" if ATTACH_SQL in earlier_sql else "StaleSnapshot"
    check_result(name, expected in str(message) if is_refused else not error, message or error)
    connection.close()
exit_with_status()
