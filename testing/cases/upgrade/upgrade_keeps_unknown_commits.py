"""Input: the extension of release 0.2.0 queues a job and its note. Another device inserts a job with
the same rowid, and the volume is exported, deleted and imported. A sync makes the COMMITs `unknown`.
After the upgrade, the application retries or forces each write of the outbox.
Expected: (F3, C15, C34, P7.2) both writes are listed, and the note never joins the other job.
Force commits both.
"""

from support import capture_error, check_result, connect_extension, exit_with_status
from support.connectors import JOBS_SQL, call_function
from support.deployment import Deployment, get_release_directory, run_release_program

DEVICE_PROGRAM = """
import contextlib, sqlite3, subprocess, sys

volume, directory, release_directory, setup_sql = sys.argv[1:]
def run_command(*arguments):
    subprocess.run([f"{release_directory}/lazypage", *arguments], check=True)

run_command("volume", "create", volume)
run_command("sql", volume, setup_sql, "--replica", directory + "-office")
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(f"{release_directory}/liblazypage_sqlite.so")
connection = sqlite3.connect(f"file:{volume}?vfs=lazypage&replica={directory}", uri=True)
connection.executescript('''PRAGMA integrity_check; SELECT lazypage_set_offline(1);
    INSERT INTO job(title) VALUES ('mine'); INSERT INTO note(job_id, body) VALUES (103, 'leak')''')
run_command("sql", volume, "INSERT INTO job(title) VALUES ('theirs')", "--replica", directory + "-office")
run_command("export", volume, directory + ".db")
run_command("volume", "delete", volume)
run_command("import", directory + ".db", volume)
for _ in range(2):
    with contextlib.suppress(sqlite3.Error):
        connection.executescript("SELECT lazypage_set_offline(0); SELECT lazypage_sync()")
"""
QUERY = "SELECT title, body FROM job LEFT JOIN note ON job_id = job.id WHERE job.id > 102"
VOLUMES = {"retried": False, "forced": True}

release_directory = get_release_directory().parent / "release-0.2.0"
deployment = Deployment(executable=release_directory / "lazypage")
assert deployment.start_machines("--bootstrap"), "the cluster did not start"
for volume in VOLUMES:
    directory = deployment.directory / volume
    run_release_program(DEVICE_PROGRAM, volume, directory, release_directory, JOBS_SQL)
deployment.upgrade_servers()
for volume, is_forced in VOLUMES.items():
    connection = connect_extension(volume, deployment.directory / volume)
    states = [write["state"] for write in call_function(connection, "lazypage_outbox()")]
    check_result(f"{volume}: outbox", len(states) == 2 and states[0] == "unknown", states)
    errors = []
    for write in call_function(connection, "lazypage_outbox()"):
        arguments = ("lazypage_retry(?, ?)", write["transaction_id"], is_forced)
        errors.append(capture_error(call_function, connection, *arguments)[1])
    for write in call_function(connection, "lazypage_sync()")["conflicts"][:1]:
        arguments = ("lazypage_retry(?, ?)", write["transaction_id"], is_forced)
        errors.append(capture_error(call_function, connection, *arguments)[1])
    refusals = call_function(connection, "lazypage_sync()")["conflicts"]
    rows = deployment.run_sql(volume, QUERY)
    expected_rows = [["theirs", None]] + [["mine", "leak"]] * is_forced
    messages = [write["message"] for write in refusals]
    check_result(volume, rows == expected_rows, f"committed {rows}, {messages}, {errors}")
exit_with_status()
